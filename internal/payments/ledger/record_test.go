package ledger

import (
	"bytes"
	"testing"

	"mirova.example/viewsync/payment"
)

func TestRecordHasOnlyItsOwnID(t *testing.T) {
	for size := 1; size <= payment.MaxAccountIDSize; size++ {
		id := bytes.Repeat([]byte("7"), size)
		stored := (*record)(appendRecord(nil, id, 0))
		if !stored.hasID(id) || stored.hasID(id[1:]) || stored.hasID(append(id, 0)) {
			t.Errorf("the record of an ID of %d bytes lacks that ID, or has a shorter or longer one", size)
		}
		for offset := range id {
			if id[offset]++; stored.hasID(id) {
				t.Errorf("the record of %q has the ID %q", stored.getID(), id)
			}
			id[offset]--
		}
	}
}
