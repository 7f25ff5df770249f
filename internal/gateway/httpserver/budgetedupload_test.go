package httpserver

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

const testUploadSize = 1 << 20

// pacedBody delivers remainingSize bytes in parts of at most 64 KiB, with a pause before each part.
type pacedBody struct {
	remainingSize, partSize int
	pause                   time.Duration
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	if b.remainingSize == 0 {
		return 0, io.EOF
	}
	if b.partSize == 0 {
		time.Sleep(b.pause)
		b.partSize = min(b.remainingSize, 64<<10)
	}
	count := min(len(buffer), b.partSize)
	b.partSize -= count
	b.remainingSize -= count
	return count, nil
}

// runUpload holds the budget of an upload for serviceTime. It discards a refused body, as the server does.
func runUpload(ctx context.Context, budget *uploadBudget, pause, serviceTime time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	request := httptest.NewRequest(http.MethodPost, api.BatchesPath, &pacedBody{remainingSize: testUploadSize, pause: pause})
	request.ContentLength = testUploadSize
	upload := &budgetedUpload{ctx: ctx, budget: budget}
	_, err := upload.receiveBody(httptest.NewRecorder(), request, maxBatchBodySize)
	if err == nil {
		time.Sleep(serviceTime)
	}
	upload.releaseBudget()
	discardRefusedBody(request, err)
	return err
}

func TestBacklogOfUploadsKeepsTheBudgetBusyAndLeaksNone(t *testing.T) {
	const uploadCount, concurrentCount = 100, 4
	const serviceTime = time.Second
	const maxDrainTime = uploadCount / concurrentCount * serviceTime * 10 / 9
	synctest.Test(t, func(t *testing.T) {
		budget := newUploadBudget(concurrentCount * testUploadSize)
		startTime := time.Now()
		var callers sync.WaitGroup
		for range uploadCount {
			time.Sleep(serviceTime / 13)
			callers.Go(func() {
				for runUpload(t.Context(), budget, time.Millisecond, serviceTime) != nil && time.Since(startTime) < maxDrainTime {
					time.Sleep(time.Second)
				}
			})
		}
		callers.Wait()
		require.Equal(t, time.Since(startTime) < maxDrainTime, true)
		require.Equal(t, budget.TryAcquire(concurrentCount*testUploadSize), true)
	})
}

func TestOnlyASlowUploadLosesItsReservation(t *testing.T) {
	for pause, expectedToKeep := range map[time.Duration]bool{25 * time.Millisecond: true, 200 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			budget := newUploadBudget(testUploadSize)
			result := make(chan error)
			go func() { result <- runUpload(t.Context(), budget, pause, 0) }()
			time.Sleep(reservationGrace + 50*time.Millisecond)
			isAcquired := budget.TryAcquire(1)
			require.Equal(t, !isAcquired, expectedToKeep)
			if isAcquired {
				budget.Release(1)
			}
			require.NoError(t, <-result)
			require.Equal(t, budget.TryAcquire(testUploadSize), true)
		})
	}
}

func TestBacklogOfOneTokenDelaysAnotherByOneUpload(t *testing.T) {
	const serviceTime = 100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		budget := newUploadBudget(testUploadSize)
		sendAs := func(tokenName string) error {
			return runUpload(context.WithValue(t.Context(), callerKey{}, &access.Caller{TokenName: tokenName}), budget, 0, serviceTime)
		}
		var backlog sync.WaitGroup
		defer backlog.Wait()
		for range 100 {
			backlog.Go(func() { _ = sendAs("bulk") }) // Half of them time out.
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, sendAs("other"))
		// One upload is in progress, one is at the head of the queue, and the third is the other token's own.
		require.Equal(t, time.Since(startTime), 3*serviceTime)
	})
}
