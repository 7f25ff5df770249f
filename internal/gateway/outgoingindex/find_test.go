package outgoingindex

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

var polledSubject = payment.Subject{Kind: payment.SubjectPaymentID, Text: "polled"}

// Get returns Match.Holder of each payment ID.
func (o *Outbox) Get(paymentIDs ...string) ([]*Record, error) {
	return o.findHolders(payment.SubjectPaymentID, paymentIDs)
}

// GetByUETR is Get for UETRs in lower case. It also finds a version 1 record whose ID is the UETR.
func (o *Outbox) GetByUETR(uetrs ...string) ([]*Record, error) {
	return o.findHolders(payment.SubjectUETR, uetrs)
}

func (o *Outbox) findHolders(kind payment.SubjectKind, texts []string) ([]*Record, error) {
	subjects := make([]payment.Subject, len(texts))
	for index, text := range texts {
		subjects[index] = payment.Subject{Kind: kind, Text: text}
	}
	matches, err := o.Find(subjects, 0)
	if err != nil {
		return nil, err
	}
	holders := make([]*Record, len(matches))
	for index := range matches {
		holders[index] = matches[index].Holder
	}
	return holders, nil
}

// newRefusalRecord returns a refusal in the form of version. A dated one executed on its date.
func newRefusalRecord(t testing.TB, sequence protocol.Sequence, refusal payment.Refusal, version uint8) *Record {
	instruction, err := payment.AppendRefusal(nil, refusal, version)
	require.NoError(t, err)
	return &Record{Sequence: sequence, Time: 1e18, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{Partition: refusal.Date})}
}

// requireMatch compares the blocks of the holder, of the latest refusal and of Match.Refusals. 0 means none.
func requireMatch(t *testing.T, o *Outbox, subject payment.Subject, refusalsAfter protocol.Sequence, expected ...protocol.Sequence) {
	t.Helper()
	matches, err := o.Find([]payment.Subject{subject}, refusalsAfter)
	require.NoError(t, err)
	actual := []protocol.Sequence{0, matches[0].LatestRefusal}
	if matches[0].Holder != nil {
		actual[0] = matches[0].Holder.Sequence
	}
	for _, refusal := range matches[0].Refusals {
		actual = append(actual, refusal.Sequence)
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("subject %+v has the blocks %v, expected %v", subject, actual, expected)
	}
}

func TestRefusalsHideNoHolderAndExpireWithTheirPartition(t *testing.T) {
	for _, version := range []uint8{4, 5} {
		o := openOutbox(t, t.TempDir())
		account := payment.Subject{Kind: payment.SubjectAccount, Text: polledSubject.Text}
		uetr := payment.Subject{Kind: payment.SubjectUETR, Text: sampleUETR}
		commitRecords(t, o,
			newRefusalRecord(t, 1, payment.Refusal{Subject: polledSubject, Reason: payment.ReasonFutureDate}, version),
			newRefusalRecord(t, 2, payment.Refusal{Subject: polledSubject, Date: 100}, version),
			newRecord(t, 3, payment.Transfer{ID: polledSubject.Text, Date: 100}),
			newRefusalRecord(t, 4, payment.Refusal{Subject: polledSubject, Reason: payment.ReasonDuplicateID, Date: 100}, version),
			newRefusalRecord(t, 5, payment.Refusal{Subject: polledSubject, Reason: payment.ReasonDuplicateID}, version),
			newRefusalRecord(t, 6, payment.Refusal{Subject: polledSubject, Date: 100}, version),
			newRefusalRecord(t, 7, payment.Refusal{Subject: account}, version),
			newRefusalRecord(t, 8, payment.Refusal{Subject: uetr}, version),
		)
		require.NoError(t, verifyOutbox(t, o))
		requireMatch(t, o, polledSubject, 0, 3, 6)
		requireMatch(t, o, polledSubject, 1, 3, 6, 4, 5)
		requireMatch(t, o, polledSubject, 4, 3, 6, 5)
		requireMatch(t, o, account, 1, 0, 7)
		requireMatch(t, o, uetr, 1, 0, 8)
		requireMatch(t, o, payment.Subject{Kind: payment.SubjectPaymentID, Text: sampleUETR}, 1, 0, 0)
		require.NoError(t, o.DropPartitionsBefore(101))
		requireMatch(t, o, polledSubject, 1, 0, 5, 5)
		require.NoError(t, o.Close())
	}
}

func TestPollingDoesNotLengthenALookup(t *testing.T) {
	const refusalCount = 2000
	var readCount atomic.Int64
	countReads := func(o *Outbox) {
		o.options.ListKeys = func(value []byte) ([]string, error) {
			readCount.Add(1)
			return listKeys(value)
		}
	}
	o, err := Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, countReads)
	require.NoError(t, err)
	defer o.Close()
	var records []*Record
	for index := range protocol.Sequence(refusalCount) {
		records = append(records, newRefusalRecord(t, index+1, payment.Refusal{Subject: polledSubject, Date: 100}, 5))
	}
	records[999] = newRecord(t, 1000, payment.Transfer{ID: polledSubject.Text, Date: 100})
	commitRecords(t, o, records...)
	require.NoError(t, o.store.Load().Sync())
	readCount.Store(0)
	requireMatch(t, o, polledSubject, 0, 1000, refusalCount)
	require.Equal(t, readCount.Load(), 2)

	// H1152: the rows of a batch that share an ID read its records once.
	readCount.Store(0)
	matches, err := o.Find([]payment.Subject{polledSubject, {Text: "absent"}, polledSubject}, 1)
	require.NoError(t, err)
	require.Equal(t, readCount.Load(), 2)
	for index, expected := range []protocol.Sequence{refusalCount, 0, refusalCount} {
		require.Equal(t, matches[index].LatestRefusal, expected)
	}
}

func TestExactSpellingOfAnIDPrecedesItsCleanOne(t *testing.T) {
	o := openOutbox(t, t.TempDir())
	defer o.Close()
	commitRecords(t, o, newRecord(t, 1, payment.Transfer{ID: "A "}), newRecord(t, 2, payment.Transfer{ID: "A"}), newRecord(t, 3, payment.Transfer{ID: "B\u200b"}))
	for paymentID, expected := range map[string]protocol.Sequence{"A ": 1, "A": 2, " A": 1, "B": 3, "B ": 3, "b": 0} {
		requireMatch(t, o, payment.Subject{Text: paymentID}, 0, expected, 0)
	}
}

func getTestKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) }

// useKeysOfRelease4 makes an outbox index and sign as release v0.4.0 does.
func useKeysOfRelease4(o *Outbox) {
	o.options.ListAddedKeys = nil
	o.options.ListKeys = func(value []byte) ([]string, error) {
		record, err := decodeRecord(value)
		return []string{getLiteralID(record.Instruction)}, err
	}
}

func TestIndexOfAnEarlierReleaseGainsItsKeysOnce(t *testing.T) {
	directory := t.TempDir()
	openSigned := func(options ...Option) *Outbox {
		o, err := Open(t.Context(), directory, testIdentity, 1000, testLogger, append(options, WithKey(getTestKey))...)
		require.NoError(t, err)
		require.Equal(t, o.IsTrusted(), true)
		return o
	}
	o := openSigned(useKeysOfRelease4)
	commitRecords(t, o, newRecord(t, 1, payment.Transfer{ID: "padded  "}), newRefusalRecord(t, 2, payment.Refusal{Subject: polledSubject, Date: 100}, 4))
	require.NoError(t, o.Close())
	// A start that ends before AddSubjectKeys leaves the work to the next start.
	require.NoError(t, openSigned().Close())

	o = openSigned()
	require.Equal(t, o.LacksSubjectKeys(), true)
	_, err := o.Get("padded")
	require.ErrorIs(t, err, errLacksSubjectKeys)
	require.NoError(t, errors.Join(o.AddSubjectKeys(t.Context()), o.Close()))

	o = openSigned()
	defer o.Close()
	require.Equal(t, o.LacksSubjectKeys(), false)
	requireMatch(t, o, payment.Subject{Text: "padded"}, 0, 1, 0)
	requireMatch(t, o, polledSubject, 0, 0, 2)
}
