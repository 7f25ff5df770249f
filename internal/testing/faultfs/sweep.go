package faultfs

import (
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"testing"
)

// faultKind fails one call with cause, and every later call of the lasting operations.
type faultKind struct {
	name    string
	cause   error
	lasting []Operation
}

var faultKinds = []faultKind{
	{"one EIO", syscall.EIO, nil},
	{"one EMFILE", syscall.EMFILE, nil},
	{"full disk", syscall.ENOSPC, []Operation{Write}},
	{"unreadable data", syscall.EIO, []Operation{Read}},
	{"unreadable metadata", syscall.EIO, []Operation{Read, List, Stat}},
	{"power loss", syscall.EROFS, []Operation{Open, List, Stat, Read, Write, Sync, ChangeName}},
}

// Fault is one failure of a sweep.
type Fault struct {
	// CallIndex is the number of calls that succeed before the failure.
	CallIndex int

	kind       faultKind
	mutex      sync.Mutex
	callCount  int
	failedCall string
}

// FailCall is the Hook of the fault.
func (f *Fault) FailCall(operation Operation, name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isLasting := f.kind.lasting != nil
	if isLasting && !slices.Contains(f.kind.lasting, operation) {
		return nil
	}
	switch f.callCount++; {
	case f.callCount == f.CallIndex+1:
		f.failedCall = fmt.Sprint(operation, " ", name)
	case f.callCount <= f.CallIndex || !isLasting:
		return nil
	}
	return &fs.PathError{Op: string(operation), Path: name, Err: f.kind.cause}
}

// SweepCalls calls run with each kind of fault at each call that run makes through Fault.FailCall, and once with
// a fault that comes after the last call. Kinds run in parallel.
func SweepCalls(t *testing.T, run func(*testing.T, *Fault)) {
	for _, kind := range faultKinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			fault := &Fault{kind: kind}
			defer func() { t.Logf("the last fault was at call %d: %q", fault.CallIndex, fault.failedCall) }()
			for run(t, fault); fault.failedCall != "" && !t.Failed(); run(t, fault) {
				fault = &Fault{kind: kind, CallIndex: fault.CallIndex + 1}
			}
		})
	}
}
