package httpserver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/gateway/access"
	"mirova.example/viewsync/internal/payments/api"
)

const (
	// maxUnbudgetedSize is that of a batch with about one payment, which waits behind no backlog. Like single
	// payments, such batches are bounded by the connection limit.
	maxUnbudgetedSize = 1 << 10
	// An upload keeps its reservation for reservationGrace, and further while it has minUploadBytesPerSecond.
	reservationGrace        = 250 * time.Millisecond
	minUploadBytesPerSecond = 4 << 20
	// undeclaredReservation is the reservation of a chunked body.
	undeclaredReservation = 256 << 10
)

// uploadBudget bounds the total size of request bodies. Only one request of each token waits in its queue, so the tokens
// take turns, and the backlog of one caller delays another by one request.
type uploadBudget struct {
	*semaphore.Weighted
	// turns maps the name of a token to a semaphore of size 1. All forwarded requests have the empty name.
	turns sync.Map
}

func newUploadBudget(size int64) *uploadBudget {
	return &uploadBudget{Weighted: semaphore.NewWeighted(size)}
}

// acquireInTurn is acquireInTime for the caller of ctx.
func (b *uploadBudget) acquireInTurn(ctx context.Context, size int64) error {
	tokenName := ""
	if caller, hasCaller := ctx.Value(callerKey{}).(*access.Caller); hasCaller {
		tokenName = caller.TokenName
	}
	stored, _ := b.turns.LoadOrStore(tokenName, semaphore.NewWeighted(1))
	turn := stored.(*semaphore.Weighted)
	ctx, cancel := halveTimeout(ctx)
	defer cancel()
	if err := turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turn.Release(1)
	return b.Acquire(ctx, size)
}

// budgetedUpload is a request body that is charged to a shared budget. It reserves its size before it is read, so that a
// backlog waits in the sockets and not as thousands of partial uploads. A slow upload holds only what it has sent.
type budgetedUpload struct {
	ctx    context.Context
	budget *uploadBudget
	body   io.Reader
	// waitDuration is the time spent waiting for budget.
	waitDuration time.Duration

	mutex sync.Mutex
	// heldSize exceeds readSize by the rest of the reservation.
	heldSize, readSize int64
	startTime          time.Time
	// timer calls checkProgress. It is nil unless the upload has a reservation.
	timer *time.Timer
}

// receiveBody returns the body of request. The caller must call releaseBudget, also after an error.
func (u *budgetedUpload) receiveBody(writer http.ResponseWriter, request *http.Request, maxSize int64) ([]byte, error) {
	size := request.ContentLength
	if size < 0 {
		size = undeclaredReservation
	}
	if size <= maxUnbudgetedSize || size > maxSize {
		return receiveBody(writer, request, maxSize)
	}
	if err := u.reserveBudget(size); err != nil {
		return nil, err
	}
	defer u.endReservation()
	u.body = request.Body
	// Only a copy has the charged body, so that discardRefusedBody charges nothing.
	charged := *request
	charged.Body = io.NopCloser(u)
	return receiveBody(writer, &charged, maxSize)
}

func newUploadBudgetError() error {
	return api.NewOverloadedError(errors.New("too many bytes of such requests are in progress"))
}

func (u *budgetedUpload) reserveBudget(size int64) error {
	waitStart := time.Now()
	if u.budget.acquireInTurn(u.ctx, size) != nil {
		return newUploadBudgetError()
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.heldSize = size
	u.startTime = time.Now()
	u.waitDuration = u.startTime.Sub(waitStart)
	u.timer = time.AfterFunc(reservationGrace, u.checkProgress)
	return nil
}

// checkProgress ends the reservation of a slow upload.
func (u *budgetedUpload) checkProgress() {
	u.mutex.Lock()
	allowance := reservationGrace + time.Duration(u.readSize)*time.Second/minUploadBytesPerSecond
	remaining := allowance - time.Since(u.startTime)
	if remaining > 0 && u.timer != nil {
		u.timer.Reset(remaining)
	}
	u.mutex.Unlock()
	if remaining <= 0 {
		u.endReservation()
	}
}

func (u *budgetedUpload) endReservation() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.timer == nil {
		return
	}
	u.timer.Stop()
	u.timer = nil
	u.budget.Release(u.heldSize - u.readSize)
	u.heldSize = u.readSize
}

func (u *budgetedUpload) Read(buffer []byte) (int, error) {
	count, err := u.body.Read(buffer)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if excess := u.readSize + int64(count) - u.heldSize; excess > 0 {
		if u.acquireExcess(excess) != nil {
			return 0, newUploadBudgetError()
		}
		u.heldSize += excess
	}
	u.readSize += int64(count)
	return count, err
}

func (u *budgetedUpload) acquireExcess(size int64) error {
	if u.budget.TryAcquire(size) {
		return nil
	}
	ctx, cancel := context.WithTimeout(u.ctx, partialUploadTimeout)
	defer cancel()
	waitStart := time.Now()
	err := u.budget.Acquire(ctx, size)
	u.waitDuration += time.Since(waitStart)
	return err
}

// releaseBudget may be repeated.
func (u *budgetedUpload) releaseBudget() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.budget.Release(u.heldSize)
	u.heldSize = 0
}
