package backfill

import "testing"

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
