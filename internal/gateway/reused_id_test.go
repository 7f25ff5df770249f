package gateway

import (
	"testing"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

func TestReturnThatReusesTheIDOfAnEarlierRowIsADuplicate(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	unknown := newReturn("x", "1", api.Original{ID: "absent"})
	futureDated := unknown
	futureDated.Date = "2100-01-01"
	outcomes := payer.submitPlainBatch(unknown, futureDated, newPayment("x", "1"), unknown, futureDated)
	require.Equal(t, formatReasons(outcomes), "unknown_original future_date settled duplicate_id duplicate_id")
}

func TestAmbiguousReturnRepeatsAnEarlierRowWithItsID(t *testing.T) {
	payer := newScriptedCluster(t).startPayer()
	first, second := newOwnPayment("first"), newOwnPayment("second")
	first.EndToEndID, second.EndToEndID = "shared", "shared"
	payer.requireOutcomes("settled settled", first, second)
	shared := api.Original{EndToEndID: "shared"}
	outcomes, err := payer.client.SubmitBatch(t.Context(), []api.Payment{
		newReturn("r", "1", api.Original{ID: "first"}), newReturn("r", "1", shared), newReturn("r", "0.50", shared), newReturn("other", "1", shared),
	})
	require.NoError(t, err)
	require.Equal(t, formatReasons(outcomes), "settled settled duplicate_id ambiguous_original")
	require.Equal(t, *outcomes[1].Position, *outcomes[0].Position)
	require.Equal(t, [2]bool{outcomes[0].Repeated, outcomes[1].Repeated}, [2]bool{false, true})
}

func TestRepeatedFutureDatedRowIsADuplicateAfterAUseOfItsUETR(t *testing.T) {
	cluster := newScriptedCluster(t)
	payer := cluster.startPayer()
	futureDated, holder := cluster.newDatedRow("early", "1", 1), newPayment("holder", "1")
	futureDated.UETR, holder.UETR = getUETR(1), getUETR(1)
	outcomes := payer.submitPlainBatch(futureDated, holder, futureDated)
	require.Equal(t, formatReasons(outcomes), "future_date settled duplicate_id")
}

func TestRepeatedRowKeepsItsOutcomeAfterADuplicateOfItsUETR(t *testing.T) {
	cluster := newScriptedCluster(t)
	holder, duplicate := newPayment("holder", "1"), newPayment("duplicate", "1")
	holder.UETR, duplicate.UETR = getUETR(1), getUETR(1)
	outcomes := cluster.startPayer().submitPlainBatch(holder, duplicate, holder, duplicate)
	require.Equal(t, formatReasons(outcomes), "settled duplicate_id settled duplicate_id")
	require.Equal(t, *outcomes[2].Position, *outcomes[0].Position)
	require.Equal(t, [2]bool{outcomes[0].Repeated, outcomes[2].Repeated}, [2]bool{false, true})
	cluster.requireTotalPaid(100)
}

func TestRepeatOfAnExpiredIDMakesNoLaterReturnADuplicate(t *testing.T) {
	for dayCount, expected := range map[int]string{windowDays: "duplicate_id", windowDays + 1: "unknown_original"} {
		t.Run(expected, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			payer, dated := cluster.startPayer(), cluster.newDatedRow("x", "1", 0)
			payer.requireOutcomes("settled", dated)
			cluster.advanceDays(dayCount)
			require.Equal(t, payer.submitPlainBatch(dated, newReturn("x", "1", api.Original{ID: "absent"}))[1].Reason, expected)
		})
	}
}
