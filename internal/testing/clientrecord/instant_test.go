package clientrecord

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestInstantPromisesHoldUnderFaults(t *testing.T) {
	testInstantPromises(t, false)
}

func TestInstantPromisesHoldForParticipants(t *testing.T) {
	testInstantPromises(t, true)
}

func testInstantPromises(t *testing.T, hasParticipants bool) {
	t.Parallel()
	testName := t.Name()
	for offset := range *seedCountFlag {
		options := Options{Seed: *seedFlag + offset, Binary: getBinary(t), Duration: *durationFlag, HasParticipants: hasParticipants}
		t.Run(fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			options.Directory = createRunDirectory(t, testName, &options)
			record, err := RunInstant(t.Context(), options, 2**clientsFlag)
			t.Logf("faults: %v", record.Faults)
			require.NoError(t, err)
			for promise, messages := range CheckInstant(record) {
				t.Errorf("%d violations of %s; the first: %s", len(messages), promise, messages[0])
			}
			requireInstantCases(t, record)
			requireCheckFindsCorruption(t, record)
		})
	}
}

// requireInstantCases fails unless the run has tested each way in which a reservation ends.
func requireInstantCases(t *testing.T, record *InstantRecord) {
	reservationDays := record.getReservationDays()
	counts := map[string]int{}
	for _, final := range record.Banks[0].Followed {
		if day, wasSeen := reservationDays[final.Reservation]; wasSeen {
			counts[final.Status+" "+final.Reason]++
			if day != final.BusinessDay {
				counts["across a close"]++
			}
		}
	}
	counts["pacs.002"] = len(record.Banks[0].MessageOutcomes) + len(record.Banks[1].MessageOutcomes)
	counts["late lookups"] = len(record.Banks[0].LateLookups) + len(record.Banks[1].LateLookups)
	t.Logf("%d payments; reservations by outcome: %v", len(record.Banks[0].Followed), counts)
	for _, name := range []string{"settled ", "rejected rejected_by_payee", "rejected expired", "across a close", "pacs.002"} {
		if counts[name] == 0 {
			t.Fatalf("the run has no case of %q", name)
		}
	}
}

// requireCheckFindsCorruption breaks each promise in a copy of record, which has a settled payment.
func requireCheckFindsCorruption(t *testing.T, record *InstantRecord) {
	isSettled := func(final InstantOutcome) bool { return final.Status == "settled" }
	settledIndex := slices.IndexFunc(record.Banks[0].Followed, isSettled)
	for promise, corrupt := range map[string]func(first, second *BankRecord){
		PromiseOneFinalOutcome: func(first, _ *BankRecord) { first.Followed = append(first.Followed, first.Followed[settledIndex]) },
		PromiseSameFinalOutcome: func(_, second *BankRecord) {
			second.Followed[slices.IndexFunc(second.Followed, isSettled)].Status = "rejected"
		},
		PromiseDecided:      func(first, second *BankRecord) { first.Decisions, second.Decisions = nil, nil },
		PromiseDeadline:     func(first, _ *BankRecord) { first.Followed[settledIndex].Time = time.Now().Add(time.Hour) },
		PromiseConservation: func(first, _ *BankRecord) { first.ClosingBalance++ },
		PromisePrivateDetails: func(first, _ *BankRecord) {
			first.Details[first.Followed[settledIndex].ID][0].DebtorName = ""
		},
		PromiseHeldInWindow: func(first, second *BankRecord) {
			final := first.Followed[settledIndex]
			second.Reserved = append(second.Reserved, InstantOutcome{Outcome: Outcome{Position: final.Reservation, BusinessDay: final.BusinessDay}})
			first.LateLookups = []LateLookup{{ID: final.ID, IsAbsent: true, LatestDay: formatDay(parseDay(final.BusinessDay) + windowDays)}}
		},
		PromiseNoReservation: func(first, _ *BankRecord) {
			first.Reserved = append(first.Reserved, InstantOutcome{Outcome: Outcome{Position: Position{Sequence: 1}}})
		},
	} {
		encoded, err := json.Marshal(record)
		require.NoError(t, err)
		var corrupted InstantRecord
		require.NoError(t, json.Unmarshal(encoded, &corrupted))
		corrupt(&corrupted.Banks[0], &corrupted.Banks[1])
		if len(CheckInstant(&corrupted)[promise]) == 0 {
			t.Errorf("CheckInstant finds no violation of %s in a corrupted record", promise)
		}
	}
}

// createRunDirectory returns a directory for the data and logs of the run of options, which a failed test keeps.
func createRunDirectory(t *testing.T, testName string, options *Options) string {
	directory, err := os.MkdirTemp("", "clientrecord-") //nolint:usetesting // It must outlive a failed test.
	require.NoError(t, err)
	t.Cleanup(func() {
		if !t.Failed() {
			require.NoError(t, os.RemoveAll(directory))
			return
		}
		t.Logf("the files of the run are in %s\nreplay: go test ./internal/testing/clientrecord -run '^%s$' -seed %d -duration %v -clients %d",
			directory, testName, options.Seed, options.Duration, *clientsFlag)
	})
	return directory
}
