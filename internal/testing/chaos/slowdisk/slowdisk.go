// Package slowdisk delays or blocks the system calls with which a child process waits for its disk.
// It uses seccomp user notification (seccomp_unotify(2), Linux 5.19), so it works for any executable
// and file system, without privileges.
package slowdisk

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Forever is the delay of a hung disk.
	Forever = time.Duration(1<<63 - 1)
	// pollInterval bounds how long a changed delay, or Close, goes unnoticed.
	pollInterval = 5 * time.Millisecond
)

var syncCalls = []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC_FILE_RANGE, unix.SYS_MSYNC}

// Disk delays the sync calls of the processes that Exec attaches to its Address.
type Disk struct {
	Address string

	socket  *net.UnixConn
	delay   atomic.Int64
	cancel  context.CancelFunc
	serving sync.WaitGroup
}

var diskCount atomic.Int64

// New returns a Disk without a delay.
func New() (*Disk, error) {
	address := fmt.Sprintf("@viewsync-disk-%d-%d", os.Getpid(), diskCount.Add(1))
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: address})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	disk := &Disk{Address: address, socket: socket, cancel: cancel}
	disk.serving.Go(func() { disk.acceptProcesses(ctx) })
	return disk, nil
}

// SetDelay sets the time that is added to each sync call, including those that are already waiting.
func (d *Disk) SetDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

// Close must follow the exit of the attached processes, whose sync calls would otherwise fail.
func (d *Disk) Close() error {
	d.cancel()
	err := d.socket.Close()
	d.serving.Wait()
	return err
}

func (d *Disk) acceptProcesses(ctx context.Context) {
	control := make([]byte, unix.CmsgSpace(4))
	for {
		_, size, _, _, err := d.socket.ReadMsgUnix(make([]byte, 1), control)
		if err != nil {
			return
		}
		messages, _ := unix.ParseSocketControlMessage(control[:size]) // A datagram without a descriptor is ignored.
		for _, message := range messages {
			descriptors, _ := unix.ParseUnixRights(&message)
			for _, descriptor := range descriptors {
				d.serving.Go(func() { d.serveProcess(ctx, descriptor) })
			}
		}
	}
}

// notification is struct seccomp_notif.
type notification struct {
	id uint64
	_  [72]byte
}

// notificationResponse is struct seccomp_notif_resp.
type notificationResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// serveProcess returns when the process has exited.
func (d *Disk) serveProcess(ctx context.Context, descriptor int) {
	defer unix.Close(descriptor) //nolint:errcheck // Nothing is written to the descriptor.
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, int(10*pollInterval.Milliseconds())); err != nil && !errors.Is(err, unix.EINTR) || events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var call notification
		if events[0].Revents&unix.POLLIN == 0 || callIoctl(descriptor, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) != 0 {
			continue
		}
		calls.Go(func() {
			d.waitForDelay(ctx)
			// This fails only if the process was killed meanwhile.
			_ = callIoctl(descriptor, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&notificationResponse{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
		})
	}
}

func (d *Disk) waitForDelay(ctx context.Context) {
	for start := time.Now(); ctx.Err() == nil; {
		remaining := time.Duration(d.delay.Load()) - time.Since(start)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, pollInterval))
	}
}

func callIoctl(descriptor int, request uintptr, argument unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(argument))
	return errno
}

// Exec attaches this process to the Disk at address and replaces it with the program in arguments.
// It returns only an error.
func Exec(address string, arguments []string) error {
	path, err := exec.LookPath(arguments[0])
	if err != nil {
		return err
	}
	runtime.LockOSThread() // The filter belongs to the thread that calls execve.
	descriptor, err := installFilter()
	if err != nil {
		return fmt.Errorf("install the seccomp filter: %w", err)
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := unix.Sendmsg(socket, []byte{0}, unix.UnixRights(descriptor), &unix.SockaddrUnix{Name: address}, 0); err != nil {
		return fmt.Errorf("attach to disk %s: %w", address, err)
	}
	return unix.Exec(path, arguments, os.Environ())
}

func installFilter() (descriptor int, err error) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // The call's number is at offset 0.
	for index, call := range syncCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jt: uint8(len(syncCalls) - index)})
	}
	filter = append(filter,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})))
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
