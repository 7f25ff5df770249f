package backfill

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

type stubArchive struct {
	Archive
	isAvailable, isOnDataDisk bool
}

func (a stubArchive) IsAvailable() bool  { return a.isAvailable }
func (a stubArchive) IsOnDataDisk() bool { return a.isOnDataDisk }

func TestArchiveIsRedundantOnlyIfItSurvivesTheDisk(t *testing.T) {
	const quorum = 3
	for name, test := range map[string]struct {
		archive   stubArchive
		peerCount int
		expected  bool
	}{
		"readable":                    {stubArchive{isAvailable: true}, 0, true},
		"failing":                     {stubArchive{}, 0, false},
		"failing, with too few peers": {stubArchive{}, quorum - 1, false},
		"failing, with a quorum":      {stubArchive{}, quorum, true},
		"on the disk":                 {stubArchive{isAvailable: true, isOnDataDisk: true}, quorum - 1, false},
		"on the disk, with a quorum":  {stubArchive{isAvailable: true, isOnDataDisk: true}, quorum, true},
	} {
		if actual := isArchiveRedundant(test.archive, Copies{PeerCount: test.peerCount, IsHeld: true}, quorum); actual != test.expected {
			t.Errorf("%s: isArchiveRedundant is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestRemovalWaitsOnlyForFetchableHistory(t *testing.T) {
	const settledSequence = 100
	newRun := func(first, last protocol.Sequence, peerCount int) Copies {
		return Copies{SequenceRange: protocol.SequenceRange{First: first, Last: last}, PeerCount: peerCount}
	}
	for name, test := range map[string]struct {
		voterCount, unknownCount int
		runs                     []Copies
		expected                 bool
	}{
		"a quorum of claims":          {4, 0, []Copies{newRun(1, 9, 3)}, false},
		"f+1 claims":                  {4, 0, []Copies{newRun(1, 9, 2)}, true},
		"f claims":                    {4, 0, []Copies{newRun(1, 9, 1)}, false},
		"below an offline range":      {4, 0, []Copies{newRun(1, 9, 2), newRun(10, 19, 0), newRun(20, 29, 3)}, false},
		"below f claims":              {4, 0, []Copies{newRun(1, 9, 2), newRun(10, 19, 1)}, false},
		"above an offline range":      {4, 0, []Copies{newRun(1, 9, 0), newRun(10, 19, 2)}, true},
		"below another gap":           {4, 0, []Copies{newRun(1, 9, 2), newRun(11, 19, 0)}, true},
		"below unreported blocks":     {4, 0, []Copies{newRun(1, 100, 2), newRun(101, 109, 0)}, true},
		"a holder restarts":           {4, 1, []Copies{newRun(1, 9, 1)}, true},
		"this replica is isolated":    {4, 3, []Copies{newRun(1, 9, 0)}, true},
		"offline, with a dead voter":  {4, 1, []Copies{newRun(1, 9, 0)}, false},
		"offline, with a bare quorum": {6, 2, []Copies{newRun(1, 9, 0)}, false},
	} {
		if actual := hasFetchableScarceRun(fixture.NewCommittee(test.voterCount), test.runs, test.unknownCount, settledSequence); actual != test.expected {
			t.Errorf("%s: hasFetchableScarceRun is %t, expected %t", name, actual, test.expected)
		}
	}
}
