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

	"golang.org/x/sync/semaphore"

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
func runUpload(t *testing.T, budget *semaphore.Weighted, pause, serviceTime time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), defaultTimeout)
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
		budget := semaphore.NewWeighted(concurrentCount * testUploadSize)
		startTime := time.Now()
		var callers sync.WaitGroup
		for range uploadCount {
			time.Sleep(serviceTime / 13)
			callers.Go(func() {
				for runUpload(t, budget, time.Millisecond, serviceTime) != nil && time.Since(startTime) < maxDrainTime {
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
			budget := semaphore.NewWeighted(testUploadSize)
			result := make(chan error)
			go func() { result <- runUpload(t, budget, pause, 0) }()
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
