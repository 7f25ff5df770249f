package gateway

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOldUndatedPaymentCostsARebuildOneBlock(t *testing.T) {
	for _, sizes := range []struct{ undatedCount, expiredCount int }{{1, 10}, {1, 100}, {3, 20}} {
		t.Run(fmt.Sprintf("%+v", sizes), func(t *testing.T) {
			cluster := newScriptedCluster(t)
			gateway, isExpired := cluster.startGateway(0), map[protocol.Sequence]bool{}
			var live []api.Payment
			for range sizes.undatedCount {
				live = append(live, newPayment(fmt.Sprint("undated", len(live)), "1"))
				gateway.requireSettled(live[len(live)-1])
				for range sizes.expiredCount {
					isExpired[gateway.requireSettled(cluster.newDatedPayment(fmt.Sprint(len(isExpired)), 0)).Sequence] = true
				}
			}
			gateway.stop()
			cluster.advanceDays(2 * windowDays)
			cluster.removeOutbox()
			var report sync.Once
			cluster.onMemberBlockRead.Store(new(func(sequence protocol.Sequence) {
				if isExpired[sequence] {
					report.Do(func() { t.Errorf("the rebuild read block %d, which holds only an expired payment", sequence) })
				}
			}))
			gateway = cluster.startPayer()
			for _, submitted := range live {
				gateway.requireOutcomes("repeated", submitted)
			}
		})
	}
}

func TestRebuildFindsUndatedPaymentsAtAnyDensity(t *testing.T) {
	for _, undatedShare := range []float64{0.02, 0.3, 0.9} {
		t.Run(fmt.Sprint(undatedShare), func(t *testing.T) {
			cluster, random := newScriptedCluster(t), rand.New(rand.NewPCG(1, 2))
			gateway := cluster.startGateway(0)
			var live []api.Payment
			const blockCount, expiredCount = 800, 700
			for block := range blockCount {
				if block == expiredCount {
					cluster.advanceDays(2 * windowDays)
				}
				var batch []api.Payment
				for index := range 1 + random.IntN(3) {
					batch = append(batch, cluster.newDatedPayment(fmt.Sprint(block, "-", index), 0))
					if random.Float64() < undatedShare {
						batch[index].Date = ""
					}
					if batch[index].Date == "" || block >= expiredCount {
						live = append(live, batch[index])
					}
				}
				_, err := gateway.client.SubmitBatch(t.Context(), batch)
				require.NoError(t, err)
			}
			gateway.stop()
			cluster.removeOutbox()
			for _, outcome := range cluster.startPayer().submitBatch(live...) {
				require.Equal(t, outcome.Repeated, true)
			}
		})
	}
}
