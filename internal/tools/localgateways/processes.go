package localgateways

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"mirova.example/viewsync/internal/config"
)

// minThreadCount is the least GOMAXPROCS of a child. The children divide the cores, or their idle threads would spin on all.
const minThreadCount = 2

// Command returns the program and the arguments of a process that calls Group.Run with groupIndex.
type Command func(groupIndex int) []string

// Processes holds the child processes of all groups.
type Processes struct {
	inputs  []io.Closer
	running errgroup.Group

	// progressMutex serializes the writes to progress.
	progressMutex sync.Mutex
	progress      io.Writer
}

// GetLogPath returns the file to which the gateways of a cluster directory log.
func GetLogPath(directory string) string { return filepath.Join(directory, "participants.log") }

// Start returns once every gateway listens. It reports to progress each gateway or process that fails.
func Start(directory string, cluster *config.Cluster, getCommand Command, progress io.Writer) (*Processes, error) {
	p := &Processes{progress: progress}
	groupCount := countGroups(cluster)
	for groupIndex := range groupCount {
		threadCount := max(minThreadCount, runtime.GOMAXPROCS(0)/groupCount)
		if err := p.startGroup(getCommand(groupIndex), threadCount, GetLogPath(directory)); err != nil {
			_ = p.Close() // It would only add the exit status.
			return nil, err
		}
	}
	return p, nil
}

func (p *Processes) startGroup(arguments []string, threadCount int, logPath string) error {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	// The last of duplicate variables applies.
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, os.Environ()...)
	command.Stderr = logFile
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	p.inputs = append(p.inputs, input)
	lines := bufio.NewReader(output)
	firstLine, _ := lines.ReadString('\n') // After an error, the line is not readyLine.
	p.running.Go(func() error {
		for scanner := bufio.NewScanner(lines); scanner.Scan(); {
			p.reportFailure(scanner.Text())
		}
		err := command.Wait()
		if err != nil && firstLine == readyLine {
			p.reportFailure(fmt.Sprintf("process %d of the participants has ended with %v; see %s", command.Process.Pid, err, logPath))
		}
		return err
	})
	if firstLine != readyLine {
		return fmt.Errorf("the participants' gateways have not started (see %s): %s", logPath, firstLine)
	}
	return nil
}

func (p *Processes) reportFailure(message string) {
	p.progressMutex.Lock()
	defer p.progressMutex.Unlock()
	fmt.Fprintln(p.progress, message)
}

// Close stops the gateways and waits for them. It returns an error if one of them has failed.
func (p *Processes) Close() error {
	for _, input := range p.inputs {
		_ = input.Close() // It is already closed if the process has exited.
	}
	return p.running.Wait()
}
