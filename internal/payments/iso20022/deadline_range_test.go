package iso20022

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestInstantTimeoutPastTheLatestDeadlineIsRefused(t *testing.T) {
	const instant = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><AccptncDtTm>9999-12-31T23:59:59Z</AccptncDtTm>"
	options := euroOptions
	options.InstantTimeout = 7 * time.Second
	for _, details := range []string{"", "<Dbtr><Nm>Name</Nm></Dbtr>"} {
		_, err := collectPayments(addToTransaction(instant+details), options)
		require.ErrorContains(t, err, `AccptncDtTm is "9999-12-31T23:59:59Z"`)
	}
}
