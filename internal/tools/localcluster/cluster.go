// Package localcluster runs the replicas of a cluster directory as child processes on one Linux
// machine, and observes them from outside through their status endpoints.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/config"
)

// stopTimeout is how long a replica may take to exit after SIGTERM before it is killed.
const stopTimeout = 10 * time.Second

// Command returns the program and the arguments that run replica id in its replica directory. A prefix
// such as "ip netns exec NAME" must exec the replica, so that signals reach it.
type Command func(id int, directory string) []string

// NewReplicaCommand returns the Command that runs "BINARY replica --dir DIRECTORY".
func NewReplicaCommand(binary string) Command {
	return func(_ int, directory string) []string {
		return []string{binary, "replica", "--dir", directory}
	}
}

// Options configure how replicas are run.
type Options struct {
	// Command is required. It is called at every start of a replica.
	Command Command
	// OnExit, if set, is called when a replica exits for another reason than Stop, Kill or Close.
	OnExit func(id int, err error)
	// TemporaryParent is the directory in which CreateTemporary creates a cluster; empty means os.TempDir.
	TemporaryParent string
	// InitExecutable is passed to Initialize by CreateTemporary.
	InitExecutable string
	// JoinerCount is the number of further firms that CreateTemporary prepares; see PrepareJoiners.
	JoinerCount int
	// BasePort is the first port of a cluster from CreateTemporary; 0 reserves free ports.
	BasePort int
}

// Cluster controls the replica processes of one cluster directory. It is safe for concurrent use.
// The processes are killed when this process exits, even by SIGKILL.
type Cluster struct {
	Directory string
	Config    *config.Cluster

	options      Options
	statusClient *StatusClient

	mutex     sync.Mutex
	processes []*process // The latest process of each replica; nil before its first start.
}

// Open prepares to run the cluster that config.Initialize wrote to directory. It starts nothing.
func Open(directory string, options Options) (*Cluster, error) {
	clusterConfig, err := LoadCluster(directory)
	if err != nil {
		return nil, err
	}
	return &Cluster{
		Directory:    directory,
		Config:       clusterConfig,
		options:      options,
		statusClient: NewStatusClient(),
		processes:    make([]*process, len(clusterConfig.Replicas)),
	}, nil
}

// ListIDs returns the IDs of all replicas.
func (c *Cluster) ListIDs() []int {
	return c.Config.ListIDs()
}

// ListRunning returns the IDs of the replicas whose process exists and is not paused.
func (c *Cluster) ListRunning() []int {
	var ids []int
	for _, id := range c.ListIDs() {
		if child := c.getProcess(id); child != nil && !child.hasExited() && !child.isPaused.Load() {
			ids = append(ids, id)
		}
	}
	return ids
}

// GetLogPath returns the file to which every process of replica id appends its output.
func (c *Cluster) GetLogPath(id int) string {
	return config.GetReplicaPath(c.Directory, id) + ".log"
}

// GetPID returns the process ID of replica id, or 0 if it has no process.
func (c *Cluster) GetPID(id int) int {
	if child := c.getProcess(id); child != nil && !child.hasExited() {
		return child.handle.Pid
	}
	return 0
}

// Start starts a process for each replica in ids. It does not wait until they are active.
func (c *Cluster) Start(ids ...int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		if child := c.processes[id]; child != nil && !child.hasExited() {
			return fmt.Errorf("replica %d is already running as process %d", id, child.handle.Pid)
		}
		arguments := c.options.Command(id, config.GetReplicaPath(c.Directory, id))
		child, err := startProcess(id, arguments, c.getEnvironment(), c.GetLogPath(id), c.options.OnExit)
		if err != nil {
			return fmt.Errorf("start replica %d: %w", id, err)
		}
		c.processes[id] = child
	}
	return nil
}

// getEnvironment limits each replica's Go threads, which otherwise spin on every core of the machine.
// A GOMAXPROCS of the parent takes precedence, because the last of duplicate variables applies.
func (c *Cluster) getEnvironment() []string {
	const oversubscription, minThreadCount = 3, 2
	coreCount := runtime.GOMAXPROCS(0)
	threadCount := max(minThreadCount, min(coreCount, oversubscription*coreCount/len(c.processes)))
	return append([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, os.Environ()...)
}

// Stop sends SIGTERM to the replicas in ids and waits for them to exit. It returns an error if one exits
// with a failure or has to be killed after stopTimeout.
func (c *Cluster) Stop(ids ...int) error {
	children := c.requestExit(ids, syscall.SIGTERM, syscall.SIGCONT)
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	var failures []error
	for _, child := range children {
		stopKill := context.AfterFunc(ctx, func() { child.sendSignal(syscall.SIGKILL) })
		<-child.exited
		stopKill()
		if !child.hasStoppedCleanly() {
			failures = append(failures, child.exitErr)
		}
	}
	return errors.Join(failures...)
}

// Kill sends SIGKILL to the replicas in ids and waits for them to exit.
func (c *Cluster) Kill(ids ...int) {
	for _, child := range c.requestExit(ids, syscall.SIGKILL) {
		<-child.exited
	}
}

// Pause sends SIGSTOP to the replicas in ids. Their connections stay open.
func (c *Cluster) Pause(ids ...int) {
	for _, child := range c.listProcesses(ids) {
		child.isPaused.Store(true)
		child.sendSignal(syscall.SIGSTOP)
	}
}

// Resume sends SIGCONT to the replicas in ids.
func (c *Cluster) Resume(ids ...int) {
	for _, child := range c.listProcesses(ids) {
		child.sendSignal(syscall.SIGCONT)
		child.isPaused.Store(false)
	}
}

// Stall suspends the replicas in ids for duration. Unlike paused ones, they count as running meanwhile.
func (c *Cluster) Stall(duration time.Duration, ids ...int) {
	children := c.listProcesses(ids)
	for _, child := range children {
		child.sendSignal(syscall.SIGSTOP)
	}
	time.Sleep(duration)
	for _, child := range children {
		child.sendSignal(syscall.SIGCONT)
	}
}

// Close kills every replica.
func (c *Cluster) Close() {
	c.Kill(c.ListIDs()...)
	c.statusClient.Close()
}

// CheckProcesses returns the exit error of a replica that exited by itself and was not started again.
func (c *Cluster) CheckProcesses() error {
	for _, id := range c.ListIDs() {
		if child := c.getProcess(id); child != nil && child.hasExited() && !child.isExitRequested.Load() {
			return child.exitErr
		}
	}
	return nil
}

func (c *Cluster) requestExit(ids []int, signals ...syscall.Signal) []*process {
	children := c.listProcesses(ids)
	for _, child := range children {
		child.isExitRequested.Store(true)
		for _, signal := range signals {
			child.sendSignal(signal)
		}
	}
	return children
}

// listProcesses returns the processes of ids that have not exited.
func (c *Cluster) listProcesses(ids []int) []*process {
	var children []*process
	for _, id := range ids {
		if child := c.getProcess(id); child != nil && !child.hasExited() {
			children = append(children, child)
		}
	}
	return children
}

func (c *Cluster) getProcess(id int) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[id]
}
