// Package knownbug runs the tests of open bugs, which are expected to fail.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// ExpectFailure runs check, which asserts the behavior that the open bug bugID breaks. The test passes if
// check fails, and fails once check passes. Set-up belongs before the call, where its failure fails the test.
func ExpectFailure(t testing.TB, bugID string, check func(t testing.TB)) {
	t.Helper()
	if failures := collectFailures(t, check); len(failures) > 0 {
		t.Logf("expected failure of known issue %s: %s", bugID, strings.Join(failures, "; "))
	} else {
		t.Errorf("the test of known issue %s did not fail: remove ExpectFailure and the issue's row in README.md", bugID)
	}
}

// collectFailures runs check on a goroutine of its own, which FailNow ends, and returns its failure messages.
func collectFailures(t testing.TB, check func(t testing.TB)) []string {
	recorder := &failureRecorder{TB: t}
	var group sync.WaitGroup
	group.Go(func() { check(recorder) })
	group.Wait()
	return recorder.listFailures()
}

// failureRecorder is a testing.TB that records failures instead of reporting them.
type failureRecorder struct {
	testing.TB
	mutex    sync.Mutex
	failures []string
}

func (r *failureRecorder) listFailures() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failures
}

func (r *failureRecorder) Error(arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, fmt.Sprint(arguments...))
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.Error(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatal(arguments ...any) {
	r.Error(arguments...)
	runtime.Goexit()
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Fatal(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fail()        { r.Error("Fail was called") }
func (r *failureRecorder) FailNow()     { r.Fatal("FailNow was called") }
func (r *failureRecorder) Failed() bool { return len(r.listFailures()) > 0 }
