package outgoingindex

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const sampleUETR = "0b7c1d52-9f0e-4a63-8d11-52c3e7a4f900"

var (
	testLogger   = slog.New(slog.DiscardHandler)
	testIdentity = Identity{Cluster: protocol.Hash{1}, Member: 1, LegacyKey: 3}
)

func openOutbox(t testing.TB, directory string) *Outbox {
	t.Helper()
	o, err := Open(t.Context(), directory, testIdentity, 1000, testLogger)
	require.NoError(t, err)
	return o
}

// newRecord returns a version 2 record. A dated one executed on its date.
func newRecord(t testing.TB, sequence protocol.Sequence, transfer payment.Transfer) *Record {
	transfer.Debtor, transfer.Creditor, transfer.Amount = "DE89370400440532013000", "FR1420041010050500013M02606", 1250
	instruction, err := payment.AppendTransfer(make([]byte, 0, 96), transfer)
	if err != nil {
		t.Fatal(err)
	}
	return &Record{Sequence: sequence, Time: 1e18, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{Partition: transfer.Date})}
}

func newVersion1Record(sequence protocol.Sequence, paymentID string) *Record {
	instruction, _ := payment.AppendVersion1Transfer(nil, payment.Transfer{ID: paymentID, Debtor: "a", Creditor: "b", Amount: 1}) // Commit refuses an empty one.
	return &Record{Sequence: sequence, Instruction: instruction, Result: []byte{0}}
}

func commitRecords(t *testing.T, o *Outbox, records ...*Record) {
	t.Helper()
	require.NoError(t, o.Commit(records, Progress{Cursor: 90}))
}

func requireRecord(t *testing.T, get func(...string) ([]*Record, error), key string, expected *Record) {
	t.Helper()
	if actual, err := get(key); err != nil || !reflect.DeepEqual(actual[0], expected) {
		t.Fatalf("key %s has %+v with error %v, expected %+v", key, actual, err, expected)
	}
}

func TestReopenKeepsRecordsProgressAndDigests(t *testing.T) {
	directory, progress := t.TempDir(), Progress{Cursor: 91}
	first, second := newRecord(t, 1, payment.Transfer{ID: "a", UETR: sampleUETR}), newRecord(t, 2, payment.Transfer{ID: "b"})
	o := openOutbox(t, directory)
	require.NoError(t, errors.Join(o.Commit([]*Record{newVersion1Record(1, "old"), first}, progress), o.Close()))

	o = openOutbox(t, directory)
	defer o.Close()
	require.Equal(t, o.GetProgress().Cursor, progress.Cursor)
	o.ListSummaries()[0].AddRecord(newRecord(t, 5, payment.Transfer{ID: "only in the copy"}))
	commitRecords(t, o, first, second)
	require.NoError(t, verifyOutbox(t, o))
	requireRecord(t, o.Get, "a", first)
	requireRecord(t, o.GetByUETR, sampleUETR, first)
	requireRecord(t, o.Get, sampleUETR, nil)
	requireRecord(t, o.GetByUETR, "", nil)
	summary := o.ListSummaries()[0]
	require.Equal(t, summary.Count, 2)
	require.Equal(t, summary.GetDigest(), sha256.Sum256(second.AppendEncoding(first.AppendEncoding(nil))))
}

func TestOnlyDatedIDsExpire(t *testing.T) {
	o := openOutbox(t, t.TempDir())
	defer o.Close()
	legacy, undated := newVersion1Record(1, "legacy"), newRecord(t, 2, payment.Transfer{ID: "undated"})
	expired, reused := newRecord(t, 3, payment.Transfer{ID: "expired", Date: 100}), newRecord(t, 5, payment.Transfer{ID: "reused", Date: 110})
	commitRecords(t, o, legacy, undated, expired, newRecord(t, 4, payment.Transfer{ID: "reused", Date: 100}), reused)
	requireRecord(t, o.Get, "reused", reused)
	require.NoError(t, o.DropPartitionsBefore(100))
	requireRecord(t, o.Get, "expired", expired)
	require.NoError(t, o.DropPartitionsBefore(110))
	commitRecords(t, o, expired)
	for paymentID, expected := range map[string]*Record{"legacy": legacy, "undated": undated, "expired": nil, "reused": reused} {
		requireRecord(t, o.Get, paymentID, expected)
	}
	require.Equal(t, len(o.ListSummaries()), 2)
}

func TestVersion1IDKeepsItsFirstOutcome(t *testing.T) {
	o := openOutbox(t, t.TempDir())
	defer o.Close()
	paymentID := strings.ToUpper(sampleUETR)
	first := newVersion1Record(3, paymentID)
	commitRecords(t, o, newVersion1Record(5, paymentID), first, newVersion1Record(4, paymentID))
	requireRecord(t, o.Get, paymentID, first)
	requireRecord(t, o.GetByUETR, sampleUETR, first)
}

func TestOpenRefusesSecondUserAndOtherIdentity(t *testing.T) {
	directory := t.TempDir()
	o := openOutbox(t, directory)
	commitRecords(t, o)
	_, err := Open(t.Context(), directory, testIdentity, 1000, testLogger)
	require.ErrorContains(t, err, "only one gateway")
	require.NoError(t, o.Close())
	_, err = Open(t.Context(), directory, Identity{Cluster: testIdentity.Cluster, Member: 2}, 1000, testLogger)
	require.ErrorIs(t, err, errForeign)
	o = openOutbox(t, directory)
	defer o.Close()
	require.Equal(t, o.GetProgress().Cursor, 90)
}

func TestVerifyRefusesSummariesWithoutTheirRecords(t *testing.T) {
	o := openOutbox(t, t.TempDir())
	defer o.Close()
	o.state.Load().addRecord(0, newRecord(t, 1, payment.Transfer{ID: "omitted"}))
	commitRecords(t, o, newRecord(t, 2, payment.Transfer{ID: "a"}))
	require.ErrorIs(t, verifyOutbox(t, o), ErrUnusable)
	_, err := o.Get("omitted")
	require.ErrorIs(t, err, ErrUnusable)
}

func TestVerifyRefusesARecordThatNoDigestCovers(t *testing.T) {
	o := openOutbox(t, t.TempDir())
	defer o.Close()
	commitRecords(t, o, newRecord(t, 2, payment.Transfer{ID: "a"}))
	store, added := o.store.Load(), newRecord(t, 1, payment.Transfer{ID: "added"})
	require.NoError(t, store.Append([]recordstore.Record{{Value: added.AppendEncoding(nil)}}, store.GetState()))
	require.ErrorIs(t, verifyOutbox(t, o), ErrUnusable)
}

func TestVerifyForgetsTheCutoffOfACopy(t *testing.T) {
	o := openOutbox(t, t.TempDir())
	defer o.Close()
	require.NoError(t, errors.Join(o.DropPartitionsBefore(60_000), verifyOutbox(t, o)))
	record := newRecord(t, 1, payment.Transfer{ID: "a", Date: 100})
	commitRecords(t, o, record)
	requireRecord(t, o.Get, "a", record)
}

func flipBit(t *testing.T, path string, getOffset func(size int) int) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := getOffset(len(content))
	content[offset] ^= 1 << (offset % 8)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestResetDiscardsOnlyWhatIsDamaged(t *testing.T) {
	record := newRecord(t, 1, payment.Transfer{ID: "a"})
	for subdirectory, expected := range map[string]*Record{"runs": record, "records": nil} {
		directory := t.TempDir()
		o := openOutbox(t, directory)
		commitRecords(t, o, record)
		require.NoError(t, o.Close())
		paths, err := filepath.Glob(filepath.Join(o.path, subdirectory, "*"))
		require.NoError(t, err)
		flipBit(t, paths[0], func(size int) int { return size - 1 })

		o = openOutbox(t, directory)
		_, err = o.Get("a")
		require.ErrorIs(t, err, ErrUnusable)
		require.ErrorIs(t, o.GetFailure(), ErrUnusable)
		require.NoError(t, errors.Join(o.Reset(t.Context()), o.GetFailure()))
		requireRecord(t, o.Get, "a", expected)
		require.Equal(t, o.GetProgress().Cursor == 0 && len(o.ListSummaries()) == 0, expected == nil)
		require.NoError(t, o.Close())
	}
}

func FuzzListKeys(f *testing.F) {
	f.Add(newRecord(f, 1, payment.Transfer{ID: "a", UETR: sampleUETR}).AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if keys, err := listKeys(data); err == nil {
			require.NoError(t, payment.ValidatePaymentID(keys[0]))
		}
	})
}

func verifyOutbox(t *testing.T, o *Outbox) error {
	_, err := o.Verify(t.Context())
	return err
}
