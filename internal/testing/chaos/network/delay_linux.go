package network

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"mirova.example/viewsync/internal/support/wait"
)

// The source and the destination address of an IPv4 packet lie between these offsets.
const addressesOffset, addressesEnd = 12, 20

// addressPair identifies one direction of one link.
type addressPair [addressesEnd - addressesOffset]byte

// delayLine is a TUN device that returns each packet to the kernel after a delay. It does the work of
// the netem queueing discipline, which many kernels of virtual machines lack.
//
// Packets of one addressPair stay in order, so jitter acts as a queue does and causes no retransmission.
type delayLine struct {
	device *os.File
	// firstPacketChanged wakes deliverPackets. receivePackets closes it when the device is closed.
	firstPacketChanged chan struct{}
	workers            sync.WaitGroup

	mutex         sync.Mutex
	delay, jitter time.Duration
	random        *rand.Rand
	packets       packetHeap
	lastDueTimes  map[addressPair]time.Time
}

// openDelayLine creates the device, which is down and has no delay. The kernel removes it at Close.
func openDelayLine(name string, seed uint64) (*delayLine, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	// The descriptor can be polled only after TUNSETIFF, so it becomes an os.File afterwards.
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(descriptor) // Nothing was written.
		return nil, fmt.Errorf("create TUN device %s: %w", name, err)
	}
	line := &delayLine{
		device:             os.NewFile(uintptr(descriptor), name),
		firstPacketChanged: make(chan struct{}, 1),
		random:             rand.New(rand.NewPCG(seed, 0)),
		lastDueTimes:       map[addressPair]time.Time{},
	}
	line.workers.Go(line.receivePackets)
	line.workers.Go(line.deliverPackets)
	return line, nil
}

// setDelay delays each later packet by delay plus a uniform random time of up to jitter.
func (l *delayLine) setDelay(delay, jitter time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.delay = delay
	l.jitter = jitter
}

// Close drops the packets that are still delayed.
func (l *delayLine) Close() error {
	err := l.device.Close()
	l.workers.Wait()
	return err
}

func (l *delayLine) receivePackets() {
	defer close(l.firstPacketChanged)
	buffer := make([]byte, ethernetMTU)
	for {
		size, err := l.device.Read(buffer)
		if err != nil {
			return // The device is closed.
		}
		if l.addPacket(slices.Clone(buffer[:size])) {
			wait.Notify(l.firstPacketChanged)
		}
	}
}

// addPacket reports whether the packet is due before all others.
func (l *delayLine) addPacket(data []byte) (isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pair := addressPair(data[addressesOffset:addressesEnd])
	dueTime := time.Now().Add(l.delay + time.Duration(l.random.Float64()*float64(l.jitter)))
	if !dueTime.After(l.lastDueTimes[pair]) {
		dueTime = l.lastDueTimes[pair].Add(time.Nanosecond)
	}
	l.lastDueTimes[pair] = dueTime
	heap.Push(&l.packets, delayedPacket{dueTime, data})
	return l.packets[0].dueTime.Equal(dueTime)
}

func (l *delayLine) deliverPackets() {
	timer := time.NewTimer(0)
	for {
		data, remaining := l.takeDuePacket()
		if data != nil {
			_, _ = l.device.Write(data) // A packet that the kernel refuses is a lost packet.
			continue
		}
		timer.Reset(remaining)
		select {
		case <-timer.C:
		case _, isOpen := <-l.firstPacketChanged:
			if !isOpen {
				return
			}
		}
	}
}

// takeDuePacket returns the first packet if it is due, and otherwise the time to wait for it.
func (l *delayLine) takeDuePacket() (data []byte, remaining time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.packets) == 0 {
		return nil, time.Hour
	}
	remaining = time.Until(l.packets[0].dueTime)
	if remaining > 0 {
		return nil, remaining
	}
	return heap.Pop(&l.packets).(delayedPacket).data, 0
}

type delayedPacket struct {
	dueTime time.Time
	data    []byte
}

// packetHeap implements heap.Interface, with the earliest dueTime first.
type packetHeap []delayedPacket

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].dueTime.Before(h[j].dueTime) }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(packet any)   { *h = append(*h, packet.(delayedPacket)) }

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
