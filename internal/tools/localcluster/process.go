package localcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
)

// process is one run of one replica.
type process struct {
	handle          *os.Process
	isPaused        atomic.Bool
	isExitRequested atomic.Bool

	exited chan struct{}
	// state and exitErr are set before exited is closed. exitErr describes any exit, also with code 0.
	state   *os.ProcessState
	exitErr error
}

func startProcess(id int, arguments, environment []string, logPath string, onExit func(int, error)) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = environment
	command.Stdout, command.Stderr = logFile, logFile
	// A separate process group keeps the terminal's SIGINT from the child: the parent decides when it stops.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}

	child := &process{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		defer logFile.Close()
		// The kernel sends Pdeathsig when the creating thread exits, so that thread stays reserved.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		child.handle = command.Process
		started <- err
		if err != nil {
			return
		}
		_ = command.Wait() // ProcessState holds the outcome.
		child.state = command.ProcessState
		child.exitErr = fmt.Errorf("replica %d ended with %s", id, child.state)
		if child.state.ExitCode() > 0 {
			child.exitErr = fmt.Errorf("%w: %s", child.exitErr, readLastLine(logFile))
		}
		close(child.exited)
		if onExit != nil && !child.isExitRequested.Load() {
			onExit(id, child.exitErr)
		}
	}()
	return child, <-started
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// hasStoppedCleanly accepts death by SIGTERM, which precedes the installation of the signal handler.
func (p *process) hasStoppedCleanly() bool {
	return p.state.Success() || p.state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM
}

func (p *process) sendSignal(signal syscall.Signal) {
	_ = p.handle.Signal(signal) // It fails only if the child has exited.
}

// readLastLine returns the end of a log, where a failed replica states the cause.
func readLastLine(logFile *os.File) string {
	const maxLineLength = 1024
	size, err := logFile.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(size, maxLineLength))
	if _, err := logFile.ReadAt(tail, size-int64(len(tail))); err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(tail))
	return strings.TrimPrefix(text[strings.LastIndexByte(text, '\n')+1:], "viewsync: ")
}
