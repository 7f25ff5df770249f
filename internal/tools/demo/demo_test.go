package demo

import (
	"slices"
	"strings"
	"testing"
)

func TestChooseRate(t *testing.T) {
	const largeDisk = 100e9
	for _, test := range []struct {
		machine        machine
		replicaCount   int
		expectedRate   int
		expectedReason string
	}{
		{machine{32, largeDisk}, 31, 40_000, ""},
		{machine{4, largeDisk}, 4, 40_000, ""},
		{machine{2, largeDisk}, 31, 1800, "31 replicas share 2 cores"},
		{machine{1, largeDisk}, 301, minRate, "301 replicas share 1 cores"},
		{machine{32, 1e9}, 31, 2000, "has 1000 MB free"},
	} {
		rate, reason := test.machine.chooseRate(test.replicaCount)
		if rate != test.expectedRate || !strings.HasSuffix(reason, test.expectedReason) || (reason == "") != (test.expectedReason == "") {
			t.Errorf("%+v: rate is %d with reason %q", test, rate, reason)
		}
	}
}

func TestOnlySmallMachinesGetSettings(t *testing.T) {
	if _, actual := (machine{coreCount: 8}).chooseSettings(31); actual != "" {
		t.Errorf("settings for 8 cores are %q, expected none", actual)
	}
	if actual, _ := (machine{coreCount: 2}).chooseSettings(31); actual.StatusInterval.Duration == 0 {
		t.Errorf("settings for 2 cores are %v, expected a status_interval", actual)
	}
}

func TestOutageSparesTheNextLeadersAndAQuorum(t *testing.T) {
	for replicaCount := 4; replicaCount <= 40; replicaCount++ {
		maxFaulty := (replicaCount - 1) / 3
		ids := planOutage(replicaCount, maxFaulty, 1).listIDs()
		if len(slices.Compact(slices.Clone(ids))) != len(ids) || len(ids) < 1 || len(ids) > maxFaulty {
			t.Errorf("%d replicas: outage of %v, expected 1 to %d distinct replicas", replicaCount, ids, maxFaulty)
		}
		for leader := 1; leader <= 1+leaderChangeCount; leader++ {
			if slices.Contains(ids, leader) {
				t.Errorf("%d replicas: outage of %v includes leader %d", replicaCount, ids, leader)
			}
		}
	}
}
