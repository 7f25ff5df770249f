package clientrecord

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/config"
)

const diskFaultName = "fail the disk"

// A write fails while several reads are in progress, and the fault outlasts those.
const (
	diskReadDelay     = 300 * time.Millisecond
	diskWriteDelay    = 3 * diskReadDelay
	diskFaultDuration = 2 * diskWriteDelay
)

// LateCopyClient sends no fencing token, and has its proxy deliver each payment directly after the 404 for its ID.
var LateCopyClient = ClientKind{name: "late", workloads: []workload{(*client).deliverCopyAfterAbsence}, payOnce: (*client).postPayment}

// SharedIDClient sends batches that make the paying gateway read its outbox between two requests that it signs.
var SharedIDClient = ClientKind{name: "shared", workloads: []workload{(*client).payRowsThatShareAnID}, payOnce: (*client).postPayment, sendsFence: true, canReuseID: true}

// payRowsThatShareAnID looks up all IDs first, so that their records have left the outbox's write buffer when they are read.
func (c *client) payRowsThatShareAnID(ctx context.Context) {
	const batchCount = 8
	var rows []Payment
	for range batchCount {
		rows = append(rows, c.newPayment(""))
		c.lookUpPayment(ctx, rows[len(rows)-1])
	}
	// This obtains a fencing token that is newer than those records.
	c.sendPayment(ctx, rows[batchCount-1], unlimitedAttempts)
	for _, first := range rows[:batchCount-1] {
		sleepFor(c.faultPhase, drawDuration(c.random, diskWriteDelay))
		second := c.newPayment("")
		second.ID = first.ID
		c.beginOperation()
		c.sendRequest(ctx, newRequest(http.MethodPost, "/v1/payment-batches", map[string]any{"payments": []Payment{first, second}}), 1)
	}
}

// failPayerDisk delays the reads of the paying gateway's files of records, and fails their writes after a delay. It needs strace.
func (f *faultInjector) failPayerDisk() error {
	payer := f.findPayer()
	paths, err := filepath.Glob(filepath.Join(payer.directory, config.DataDirectoryName, "gateway", "index", "records", "*"))
	if err != nil || len(paths) == 0 {
		return err
	}
	ctx, detachTracer := context.WithCancel(f.faultPhase)
	defer detachTracer()
	tracer := exec.CommandContext(ctx, "strace", "--follow-forks", "--output="+os.DevNull, "--trace=pread64,pwrite64",
		fmt.Sprint("--inject=pread64:delay_enter=", diskReadDelay.Microseconds()),
		fmt.Sprint("--inject=pwrite64:error=EIO:delay_enter=", diskWriteDelay.Microseconds()),
		fmt.Sprint("--attach=", payer.command.Process.Pid))
	for _, path := range paths {
		tracer.Args = append(tracer.Args, "--trace-path="+path)
	}
	tracer.Cancel = func() error { return tracer.Process.Signal(os.Interrupt) }
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	messages, err := tracer.StderrPipe()
	if err != nil {
		return err
	}
	if err := tracer.Start(); err != nil {
		return err
	}
	// A path with a symbolic link causes an earlier message.
	lastLine := ""
	for lines := bufio.NewScanner(messages); !strings.Contains(lastLine, "attached") && lines.Scan(); {
		lastLine = lines.Text()
	}
	if strings.Contains(lastLine, "attached") {
		f.recorder.addFault(fmt.Sprint(diskFaultName, ": ", payer))
		sleepFor(ctx, diskFaultDuration)
	} else {
		err = fmt.Errorf("strace printed %q, expected that it has attached to %v", lastLine, payer)
	}
	detachTracer()
	_ = tracer.Wait() // The signal is its usual error.
	return err
}
