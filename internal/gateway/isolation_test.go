package gateway

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// sendPaddedBatch sends a batch whose body has bodySize bytes, and returns the status of the answer, or 0.
func (c *caller) sendPaddedBatch(ctx context.Context, bodySize int, timeout time.Duration, payments ...api.Payment) int {
	encoded, _ := json.Marshal(api.Batch{Payments: payments})
	body := strings.NewReader(string(encoded) + strings.Repeat(" ", bodySize-len(encoded)))
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprint(c.baseURL, "/v1/payment-batches?timeout_ms=", timeout.Milliseconds()), body)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestWaitingReturnsHoldNothingThatPaymentsNeed(t *testing.T) {
	for _, awaited := range []string{"index", "history"} {
		t.Run(awaited, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer := cluster.startGateway(1)
			missing, available := payer.requireSettled(newIncomingPayment("p", 1)), payer.requireSettled(newIncomingPayment("q", 1))
			cluster.missingSequence.Store(uint64(missing.Sequence))
			payee, original := cluster.startPayer(), map[string]api.Original{"index": {ID: "p"}, "history": selectPosition(missing)}[awaited]
			lastSequence := cluster.chain.GetLastSequence()
			runUntilStopped(t, func(ctx context.Context) {
				payee.sendPaddedBatch(ctx, maxBatchBodySize, time.Minute, newReturn("waiting", "1", original))
			})
			require.WaitUntil(t, time.Minute, "the call has ordered a read", func() bool { return cluster.chain.GetLastSequence() > lastSequence })
			require.Equal(t, payee.sendPaddedBatch(t.Context(), 1000, 5*time.Second, newPayment("ordinary", "1")), http.StatusOK)
			payee.requireOutcomes("settled", newReturn("other", "1", selectPosition(available)))
			payee.waitUntilReady()
		})
	}
}

func TestConcurrentCallsReadFewBlocksAtOnce(t *testing.T) {
	const callCount = 32
	for name, newCall := range map[string]func(api.Position) (method, path string, body any){
		"returns": func(position api.Position) (string, string, any) {
			return http.MethodPost, "/v1/payments", newReturn(api.FormatPosition(position), "1", selectPosition(position))
		},
		"receipts": func(position api.Position) (string, string, any) {
			return http.MethodGet, api.GetReceiptPath(position), nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer := cluster.startGateway(1)
			// The index stops at this block, and reads ahead only into the blocks of the next loop.
			cluster.missingSequence.Store(uint64(payer.requireSettled(newIncomingPayment("first", 1)).Sequence))
			for range 500 {
				cluster.chain.AppendBlock()
			}
			var positions []api.Position
			for index := range callCount {
				positions = append(positions, payer.requireSettled(newIncomingPayment(fmt.Sprint(index), 1)))
			}
			payee, released := cluster.startPayer(), make(chan struct{})
			var requested sync.Map
			var requestedCount atomic.Int64
			cluster.checkBlockRead.Store(new(func(sequence protocol.Sequence) bool {
				if sequence < positions[0].Sequence || sequence > positions[callCount-1].Sequence {
					return true
				}
				if _, isKnown := requested.LoadOrStore(sequence, true); !isKnown {
					requestedCount.Add(1)
				}
				select {
				case <-released:
					return true
				default:
					return false
				}
			}))
			var calls sync.WaitGroup
			for _, position := range positions {
				calls.Go(func() {
					method, path, body := newCall(position)
					if err := payee.client.Call(t.Context(), method, path+"?timeout_ms=60000", body, nil); err != nil {
						t.Error(err)
					}
				})
			}
			require.WaitUntil(t, time.Minute, "a block is requested", func() bool { return requestedCount.Load() > 0 })
			time.Sleep(time.Second)
			if count := requestedCount.Load(); count > 8 {
				t.Errorf("%d blocks are being read, expected at most 8", count)
			}
			close(released)
			calls.Wait()
		})
	}
}

// The test does not run in parallel, because it counts the allocations of the process. Reading a record allocates.
func TestEarlierReturnsOfAPaymentAreReadOncePerTerm(t *testing.T) {
	const batchCount, laterCount, minRecordSize = 2, 20, 100
	cluster, paid := startScriptedCluster(t, nil), newIncomingPayment("p", 1)
	paid.Amount = "200.42"
	original := selectPosition(cluster.startGateway(1).requireSettled(paid))
	payee, returns := cluster.startGateway(0), make([]api.Payment, api.MaxBatchPayments)
	for batch := range batchCount {
		for index := range returns {
			returns[index] = newReturn(fmt.Sprint(batch, "-", index), "0.01", original)
		}
		require.NoError(t, payee.client.Call(t.Context(), http.MethodPost, "/v1/payment-batches?timeout_ms=30000", api.Batch{Payments: returns}, nil))
	}
	for _, term := range []string{"first", "second"} {
		// A return by ID waits until the index has read the blocks so far. The minimum leaves out other background work.
		require.NoError(t, payee.client.Call(t.Context(), http.MethodPost, "/v1/payments?timeout_ms=30000", newReturn(term, "0.01", api.Original{ID: "p"}), nil))
		allocatedSizes := make([]uint64, laterCount)
		for index := range allocatedSizes {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			payee.requireSettled(newPayment(fmt.Sprint("payment-", term, index), "1"))
			payee.requireSettled(newReturn(fmt.Sprint(term, index), "0.01", original))
			runtime.ReadMemStats(&after)
			allocatedSizes[index] = after.TotalAlloc - before.TotalAlloc
		}
		if allocatedSize := slices.Min(allocatedSizes); allocatedSize > minRecordSize*batchCount*api.MaxBatchPayments {
			t.Errorf("a payment and a return of the %s term allocate %d bytes, expected less than the records of the earlier returns", term, allocatedSize)
		}
		payee.stop()
		payee = cluster.startGateway(0)
	}
	payee.requireOutcomes("return_exceeds_original", newReturn("excess", "0.01", original))
}
