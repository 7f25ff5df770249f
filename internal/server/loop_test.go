package server

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/protocol"
)

func newTestLoop(t testing.TB, onFailure func(error)) *loop {
	t.Helper()
	mesh, err := transport.New(transport.Config{Genesis: &protocol.Committee{}, Handler: new(server), PrivateKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))})
	if err != nil {
		t.Fatal(err)
	}
	l, err := newLoop(mesh, mesh.EnterEpoch, onFailure)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.stop)
	return l
}

func TestTimersFireInDeadlineOrderAndNeverEarly(t *testing.T) {
	l := newTestLoop(t, nil)
	var actual []time.Duration
	var group sync.WaitGroup
	l.runEvent(func() {
		l.After(time.Hour, func() { t.Error("the one-hour timer fired") })
		for _, delay := range []time.Duration{400 * time.Millisecond, -time.Second, 0, 200 * time.Millisecond} {
			group.Add(1)
			deadline := l.Now() + delay
			l.After(delay, func() {
				defer group.Done()
				if l.Now() < deadline {
					t.Errorf("timer of %v fired %v early", delay, deadline-l.Now())
				}
				actual = append(actual, delay)
			})
		}
	})
	group.Wait()
	if !slices.IsSorted(actual) {
		t.Fatalf("timers fired in the order %v", actual)
	}
}

func TestNoTimerIsLostAmongConcurrentEvents(t *testing.T) {
	const chainCount, chainLength = 8, 500
	l := newTestLoop(t, nil)
	firedCount := 0
	var group sync.WaitGroup
	for chainIndex := range chainCount {
		group.Go(func() {
			fired := make(chan struct{}, 1)
			for index := range chainLength {
				l.runEvent(func() {
					l.After(time.Duration(chainIndex*index%50)*time.Microsecond, func() {
						l.After(0, func() {
							firedCount++
							fired <- struct{}{}
						})
					})
				})
				<-fired
			}
		})
	}
	group.Wait()
	if firedCount != chainCount*chainLength {
		t.Fatalf("%d timers fired, expected %d", firedCount, chainCount*chainLength)
	}
}

func TestEveryQueueCompletesAndSerialQueuesKeepOrder(t *testing.T) {
	const taskCount = 2000
	l := newTestLoop(t, nil)
	var worked, completed [environment.QueueCount][]int
	var group sync.WaitGroup
	for index := range taskCount {
		l.runPeerEvent(nil, func() {
			for name := range environment.QueueCount {
				group.Add(1)
				l.Submit(name, func() {
					if name.IsSerial() {
						worked[name] = append(worked[name], index)
					}
				}, func() {
					completed[name] = append(completed[name], index)
					group.Done()
				})
			}
		})
	}
	group.Wait()
	for name := range environment.QueueCount {
		if len(completed[name]) != taskCount || l.queues[name].length.Load() != 0 {
			t.Errorf("queue %s completed %d tasks and holds %d, expected %d and 0", queueNames[name], len(completed[name]), l.queues[name].length.Load(), taskCount)
		}
		if name.IsSerial() && (!slices.IsSorted(worked[name]) || !slices.IsSorted(completed[name])) {
			t.Errorf("queue %s changed the order of its tasks", queueNames[name])
		}
	}
}

func TestOnlyPeerEventWaitsForItsCheck(t *testing.T) {
	l := newTestLoop(t, nil)
	release, isDone := make(chan struct{}), false
	l.runEvent(func() { l.Submit(environment.QueueVerify, func() { <-release }, nil) })
	l.runPeerEvent(nil, func() {
		l.Submit(environment.QueueVerify, func() { l.runEvent(func() { close(release) }) }, func() { isDone = true })
	})
	if !isDone {
		t.Fatal("runPeerEvent returned before its check was done")
	}
}

func TestMeterCountsAnEventAndEveryCheckThatFollows(t *testing.T) {
	const stepTime, checkCount = 20 * time.Millisecond, 3
	l, runStep := newTestLoop(t, nil), func() { time.Sleep(stepTime) }
	var meter workMeter
	var group sync.WaitGroup
	group.Add(checkCount)
	l.runPeerEvent(&meter, func() {
		runStep()
		for range checkCount {
			l.Submit(environment.QueueVerify, runStep, func() {
				runStep()
				group.Done()
			})
		}
	})
	group.Wait()
	l.stop()
	work := meter.takeWork()
	loopTime, concurrentTime := work.SerialTime+meter.loopSteps.deferredCharge, work.TotalTime-work.SerialTime+meter.concurrentSteps.deferredCharge
	if loopTime < (1+checkCount)*stepTime || concurrentTime < checkCount*stepTime {
		t.Errorf("work is %v on the loop and %v off it, expected %d and %d steps of %v", loopTime, concurrentTime, 1+checkCount, checkCount, stepTime)
	}
	if work := meter.takeWork(); work != (transport.Work{}) {
		t.Errorf("work is %+v at the second call, expected none", work)
	}
}

func TestStopFinishesLogWritesOnly(t *testing.T) {
	l := newTestLoop(t, nil)
	release := make(chan struct{})
	var hasRun [environment.QueueCount]bool
	l.runEvent(func() {
		for _, name := range []environment.Queue{environment.QueueLog, environment.QueueExecute} {
			l.Submit(name, func() { <-release }, nil)
			l.Submit(name, func() { hasRun[name] = true }, func() { t.Error("a completion ran after stop") })
		}
	})
	l.goroutines.Go(func() {
		l.queues[environment.QueueServe].pop() // returns once stop has begun to close the queues
		l.queues[environment.QueueExecute].close()
		close(release)
	})
	l.stop()
	if !hasRun[environment.QueueLog] || hasRun[environment.QueueExecute] {
		t.Fatalf("tasks ran as %v, expected only the log queue's", hasRun)
	}
}

func TestFailStopsEvents(t *testing.T) {
	expected := errors.New("fsync failed")
	var actual error
	l := newTestLoop(t, func(err error) { actual = err })
	l.runEvent(func() { l.Fail(expected) })
	if hasRun := l.runEvent(func() {}); hasRun || !errors.Is(actual, expected) {
		t.Fatalf("next event ran: %t, failure: %v; expected false and %v", hasRun, actual, expected)
	}
}

func TestGCPercentKeepsHeadroom(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 400, 64 << 20: 100, 200 << 20: 32, 4 << 30: 25} {
		if actual := getGCPercent(liveBytes); actual != expected {
			t.Errorf("getGCPercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
}

// BenchmarkTimer reports the time that a 200 µs timer really takes.
func BenchmarkTimer(b *testing.B) {
	l := newTestLoop(b, nil)
	for name, start := range map[string]func(time.Duration, func()){
		"timerfd": func(delay time.Duration, callback func()) { l.runEvent(func() { l.After(delay, callback) }) },
		"runtime": func(delay time.Duration, callback func()) { time.AfterFunc(delay, callback) },
	} {
		b.Run(name, func(b *testing.B) {
			fired := make(chan struct{}, 1)
			for b.Loop() {
				start(200*time.Microsecond, func() { fired <- struct{}{} })
				<-fired
			}
		})
	}
}
