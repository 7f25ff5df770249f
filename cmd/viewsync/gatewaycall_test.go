package main

import (
	"testing"

	"mirova.example/viewsync/payment"
)

func TestFundingWithAnUnknownStatusNamesTheRemedy(t *testing.T) {
	c := startClusterOfFive(t)
	c.decideProposal("motion settlement-agent 0", 0, 1, 2, 3)
	command := "liquidity fund --id a " + payment.GenerateAccount(0, 5).ID + " 1.00"
	requireFailure(t, "only if it is new, send it with --date", c.getArguments(0, command+" --date 2020-01-01")...)
	requireContains(t, c.runCommand(0, command), `"settled"`)
}
