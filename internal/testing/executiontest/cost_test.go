package executiontest

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/payments/ledger"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const (
	// maxCostRatio bounds the execution time of any load over that of transfers of equal weight.
	maxCostRatio = 10
	// quotaWeight is what one of 31 members may have in flight by default.
	quotaWeight = 1 << 20
	// A replica charges a member's query budget these, and the size of the answer.
	queryWeight, governanceQueryWeight = 32 << 10, 288 << 10

	memberCount, accountsPerMember = 31, 100_000
	// The leaver has been removed. Member 0 is the settlement agent, and sends each load.
	leaver          = memberCount - 1
	dayCount        = 3650
	bankCodeCount   = 10_000
	maxOpenCount    = 32
	ownChangeBurst  = 8
	closeTimeMotion = "close-time %02d:%02d CET-1CEST,M3.5.0,M10.5.0/3"
)

// A load prepares its worst case, and returns its weight and the function that executes it.
type load struct {
	name    string
	prepare func(*driver) (weight int, execute func())
}

// newAgedDriver returns ten years of business days, with full lists of flows, fundings, keys and proposals.
func newAgedDriver(b *testing.B, version protocol.Version) *driver {
	rules := ledger.Rules{DuplicateWindowDays: ledger.MaxDuplicateWindowDays, BankCodes: map[string]int{}}
	for code := range bankCodeCount {
		rules.BankCodes[fmt.Sprintf("DE%08d", code)] = code % memberCount
	}
	d := newDriver(b, version, ledger.Config{MemberCount: memberCount, AccountCount: memberCount * accountsPerMember, Rules: rules}, protocol.MaxClientKeys-2*memberCount)
	for member := range memberCount {
		d.executeBlock(nil, d.newExecution(member, payment.AppendClaim(nil, 0, nil)))
	}
	for day := 0; day < dayCount; day += 2 { // Every other day has no block.
		d.time = startTime.AddDate(0, 0, day)
		d.executeBlock(nil, d.newExecution(0, d.encodeTransfer(0, 1, day)))
		for pair := 0; day >= dayCount-2*(ledger.FlowRetentionDays+1) && pair < memberCount*memberCount; pair++ {
			d.executeBlock(nil, d.newExecution(pair/memberCount, d.encodeTransfer(pair/memberCount, pair%memberCount, day)))
		}
	}
	d.executeActions(d.newVote(newProposal(governance.KindMotion, "settlement-agent 0"))...)
	for index := range ledger.MaxLiquidityRecords {
		d.executeBlock(nil, d.newExecution(0, d.encodeLiquidity(payment.PurposeFunding, -index)))
	}
	d.executeActions(d.newVote(governance.Action{Change: &governance.Change{Kind: governance.KindRemove, Member: leaver}, Lifetime: time.Hour})...)
	d.enactCandidate(0)
	for member := 1; member < leaver; member++ {
		for index := range maxOpenCount {
			d.executeActions(d.newAction(member, newProposal(governance.KindMotion, fmt.Sprintf(closeTimeMotion, 1+index/2, member+index%2*30))))
		}
		for index := range ownChangeBurst {
			d.executeActions(d.newAction(member, newAnnouncement(member, index)))
		}
	}
	d.time = d.time.Add(time.Minute)
	return d
}

// BenchmarkCostPerWeight reports the time of each load as a multiple of that of transfers of equal weight. Each run
// begins with a restart, so no cache is filled. Use -benchtime 5x.
func BenchmarkCostPerWeight(b *testing.B) {
	for version := protocol.Version2; version <= protocol.MaxVersion; version++ {
		b.Run(fmt.Sprint("version=", version), func(b *testing.B) {
			d := newAgedDriver(b, version)
			saved, start := d.saveSnapshot(), d.position
			measureCost := func(measured load) (nanosecondsPerWeight float64) {
				d.position = position{start.sequence, start.time, maps.Clone(start.lastNumbers)}
				d.restartFrom(saved)
				weight, execute := measured.prepare(d)
				runtime.GC()
				began := time.Now()
				execute()
				return float64(time.Since(began)) / float64(weight)
			}
			var transferCosts []float64
			loads := slices.Concat(listInstructionLoads(), listSessionLoads(), listGovernanceLoads(), listQueryLoads())
			if version >= payment.AcceptanceVersion {
				loads = append(loads, listAcceptanceLoads()...)
			}
			for _, measured := range loads {
				b.Run(measured.name, func(b *testing.B) {
					d.TB = b
					var costs []float64
					for b.Loop() {
						costs, transferCosts = append(costs, measureCost(measured)), append(transferCosts, measureCost(transferLoad))
					}
					ratio := getMedian(costs) / getMedian(transferCosts)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(getMedian(costs)*quotaWeight/1e6, "ms/MiB")
					if b.ReportMetric(ratio, "transfers"); ratio > maxCostRatio {
						b.Errorf("the load costs %.1f times as much as transfers of equal weight, expected at most %d", ratio, maxCostRatio)
					}
				})
			}
		})
	}
}

func getMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

// fillQuotas returns a block in which senderCount members have used their quota. newRequests is called with 0, 1 and
// so on. The last request of its first call must succeed, or else the load would measure a refusal.
func (d *driver) fillQuotas(senderCount int, hasSucceeded func(*protocol.Reply) bool, newRequests func(index int) []protocol.Request) (weight int, execute func()) {
	var requests []protocol.Request
	checkedIndex := 0
	for index := 0; weight < senderCount*quotaWeight; index++ {
		for _, request := range newRequests(index) {
			requests, weight = append(requests, request), weight+request.Weight()
		}
		if index == 0 {
			checkedIndex = len(requests) - 1
		}
	}
	return weight, func() {
		reply := &d.executeBlock(nil, requests...)[checkedIndex]
		require.Equal(d, reply.Status, protocol.ReplyExecuted)
		if hasSucceeded != nil && !hasSucceeded(reply) {
			d.Fatalf("the load has the unexpected results %.20x", reply.Results)
		}
	}
}
