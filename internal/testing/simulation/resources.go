package simulation

import (
	"cmp"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Megabit is 1 Mbit/s in bytes per second.
const Megabit = 125_000

const (
	defaultTimeSlice = 2 * time.Millisecond
	minSegmentSize   = 1500
)

// Resources holds the capacities of one machine, in bytes per second. A capacity of 0 is unlimited.
type Resources struct {
	// UplinkRate and DownlinkRate limit the messages between replicas. Client traffic is not counted.
	UplinkRate, DownlinkRate int
	// DiskRate limits what tasks, and the start of a process, read and write.
	DiskRate int
	// CPURate limits the sum of the bytes received, read, written, executed, captured and restored.
	CPURate int
	// TimeSlice is the time for which one connection or task occupies a device before the next does, by
	// default 2 ms. Each busy connection queues two slices at its bottleneck, so a long slice models a
	// congestion control that fills deep buffers.
	TimeSlice time.Duration
}

// device is a link, disk or CPU that serves segments in the order of their arrival.
type device struct {
	bytesPerSecond int
	busyUntil      time.Duration
	reservedSize   int
}

func (d *device) getQueueTime(now time.Duration) time.Duration { return max(d.busyUntil-now, 0) }

func (d *device) getServedSize(now time.Duration) float64 {
	return float64(d.reservedSize) - d.getQueueTime(now).Seconds()*float64(d.bytesPerSecond)
}

// reserveTime queues size bytes at now and returns the delay until they have been served.
func (d *device) reserveTime(now time.Duration, size int) time.Duration {
	d.busyUntil = max(d.busyUntil, now) + time.Duration(size)*time.Second/time.Duration(d.bytesPerSecond)
	d.reservedSize += size
	return d.busyUntil - now
}

// hardware holds the devices of one machine.
type hardware struct {
	uplink, downlink, disk, cpu device
	timeSlice                   time.Duration
	bulkPacer                   *bulkPacer
}

func (h *hardware) setResources(resources Resources) {
	h.uplink.bytesPerSecond, h.downlink.bytesPerSecond = resources.UplinkRate, resources.DownlinkRate
	h.disk.bytesPerSecond, h.cpu.bytesPerSecond = resources.DiskRate, resources.CPURate
	h.timeSlice = cmp.Or(resources.TimeSlice, defaultTimeSlice)
}

// getSegmentSize returns the bytes that the slowest of devices serves in timeSlice, or 0 if none is limited.
func getSegmentSize(timeSlice time.Duration, devices ...*device) int {
	slowestRate := 0
	for _, d := range devices {
		if d.bytesPerSecond > 0 && (slowestRate == 0 || d.bytesPerSecond < slowestRate) {
			slowestRate = d.bytesPerSecond
		}
	}
	if slowestRate == 0 {
		return 0
	}
	return max(minSegmentSize, int(float64(slowestRate)*timeSlice.Seconds()))
}

// passSegment queues size bytes at each of devices in turn, then calls done.
func (s *Simulation) passSegment(devices []*device, size int, done func()) {
	switch {
	case len(devices) == 0:
		done()
	case devices[0].bytesPerSecond == 0:
		s.passSegment(devices[1:], size, done)
	default:
		s.After(devices[0].reserveTime(s.Now(), size), func() { s.passSegment(devices[1:], size, done) })
	}
}

// useDevice occupies d for size bytes, one segment at a time so that concurrent tasks share it, then calls done.
func (i *instance) useDevice(d *device, size int, done func()) {
	segmentSize := min(size, getSegmentSize(i.process.hardware.timeSlice, d))
	if segmentSize == 0 {
		done()
		return
	}
	i.After(d.reserveTime(i.simulation.Now(), segmentSize), func() { i.useDevice(d, size-segmentSize, done) })
}

// runMeteredWork runs work at once, and calls done when the disk and the CPU have served the bytes that it used.
func (i *instance) runMeteredWork(work, done func()) {
	p := i.process
	diskBytes, applicationBytes := p.disk.GetTransferredBytes(), i.application.processedBytes
	work()
	diskBytes, applicationBytes = p.disk.GetTransferredBytes()-diskBytes, i.application.processedBytes-applicationBytes
	if diskBytes > 0 {
		p.checkDiscardedBlocks()
	}
	i.useDevice(&p.hardware.disk, diskBytes, func() { i.useDevice(&p.hardware.cpu, diskBytes+applicationBytes, done) })
}

// SetResources changes the capacities of machines.
func (s *Simulation) SetResources(resources Resources, addresses ...protocol.MemberID) {
	s.tracef("resources of %v are %+v", addresses, resources)
	s.forEachProcess(addresses, func(p *process) { p.hardware.setResources(resources) })
}

// byteCounts holds the encoded size of messages, by kind.
type byteCounts [protocol.KindCount]int

func (c *byteCounts) sumKinds(kinds []protocol.Kind) (total int) {
	for kind, count := range c {
		if isListed(kinds, protocol.Kind(kind)) {
			total += count
		}
	}
	return total
}

// GetReceivedBytes returns the size of the messages of kinds, by default all, that have reached a machine.
func (s *Simulation) GetReceivedBytes(address protocol.MemberID, kinds ...protocol.Kind) int {
	return s.processes[address].receivedBytes.sumKinds(kinds)
}

// GetSentBytes returns the size of a machine's messages of kinds, by default all, that have reached others.
func (s *Simulation) GetSentBytes(address protocol.MemberID, kinds ...protocol.Kind) int {
	return s.processes[address].sentBytes.sumKinds(kinds)
}
