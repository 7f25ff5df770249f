package outgoingindex

import (
	"archive/zip"
	"context"
	"encoding/csv"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// testdata/format-1.zip holds the outbox of member 0 as commit 446c0b1 wrote it, with 200 payments in a
// table and 100 in the log, and the outcomes that its submit command printed.
const (
	fixtureCluster      = "447a2728ced5de865a2cfe983856e80dba247ee1deff5dadd0a9efa171960bbb"
	fixturePaymentCount = 300
)

func unpackFixture(t *testing.T, directory string) string {
	archive, err := zip.OpenReader("testdata/format-1.zip")
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "outcomes.csv")), os.CopyFS(directory, archive)))
	return directory
}

func openFixture(ctx context.Context, directory string, options ...Option) (*Outbox, error) {
	cluster, _ := hex.DecodeString(fixtureCluster)
	return Open(ctx, directory, Identity{Cluster: protocol.Hash(cluster), LegacyKey: 1}, 1000, testLogger, append([]Option{withTestKey(), WithFormat1Import(true)}, options...)...)
}

// countCoveredPayments opens the outbox, requires the outcome of every payment up to its cursor, and
// returns their number.
func countCoveredPayments(t *testing.T, directory string, options ...Option) (coveredCount int) {
	t.Helper()
	o, err := openFixture(t.Context(), directory, options...)
	require.NoError(t, err)
	defer o.Close()
	content, err := os.ReadFile(filepath.Join(directory, "outcomes.csv"))
	require.NoError(t, err)
	rows, err := csv.NewReader(strings.NewReader(string(content))).ReadAll()
	require.NoError(t, err)
	for _, row := range rows[1:] {
		if sequence, _ := strconv.Atoi(row[3]); protocol.Sequence(sequence) > o.GetProgress().Cursor {
			break
		}
		records, err := o.Get(row[0])
		if err != nil || records[0] == nil {
			t.Fatalf("payment %s is missing, with error %v", row[0], err)
		}
		result, err := payment.DecodeResult(records[0].Result)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%s,%d,%d", result.Reason, records[0].Sequence, records[0].Index), strings.Join(row[2:], ","))
		coveredCount++
	}
	if keyCount := o.GetStatistics().KeyCount; keyCount > fixturePaymentCount {
		t.Errorf("the index has %d keys, expected at most %d", keyCount, fixturePaymentCount)
	}
	return coveredCount
}

func TestMigrationKeepsEveryPayment(t *testing.T) {
	directory := unpackFixture(t, t.TempDir())
	_, err := Open(t.Context(), directory, testIdentity, 1000, testLogger, WithFormat1Import(true))
	require.ErrorIs(t, err, errForeign)
	for range 2 {
		require.Equal(t, countCoveredPayments(t, directory), fixturePaymentCount)
		_, err = os.Stat(filepath.Join(directory, format1DirectoryName))
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestInterruptedMigrationIsRepeated(t *testing.T) {
	for name, interrupt := range map[string]func(t *testing.T, directory string){
		"before the first record": func(t *testing.T, directory string) {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			_, err := openFixture(ctx, directory)
			require.ErrorIs(t, err, context.Canceled)
		},
		"before the records are durable": func(t *testing.T, directory string) {
			countCoveredPayments(t, directory)
			require.NoError(t, os.Remove(filepath.Join(unpackFixture(t, directory), storeDirectoryName, "manifest")))
		},
		"before the progress": func(t *testing.T, directory string) {
			o, err := openFixture(t.Context(), directory)
			require.NoError(t, err)
			require.NoError(t, errors.Join(o.Commit(nil, Progress{}), o.Close()))
			unpackFixture(t, directory)
		},
		"before the deletion": func(t *testing.T, directory string) {
			countCoveredPayments(t, directory)
			unpackFixture(t, directory)
		},
		"during the deletion": func(t *testing.T, directory string) {
			countCoveredPayments(t, directory)
			unpackFixture(t, filepath.Join(directory, obsoleteDirectoryName))
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := unpackFixture(t, t.TempDir())
			interrupt(t, directory)
			require.Equal(t, countCoveredPayments(t, directory), fixturePaymentCount)
		})
	}
}

func TestDamagedFormat1OutboxOpensAndHidesNoPayment(t *testing.T) {
	const footerSize = 53
	checkDamage := func(name string, getOffset func(size int) int) {
		directory := unpackFixture(t, t.TempDir())
		flipBit(t, filepath.Join(directory, format1DirectoryName, name), getOffset)
		countCoveredPayments(t, directory)
	}
	for distance := 1; distance <= footerSize; distance++ {
		checkDamage("000005.sst", func(size int) int { return size - distance })
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range slices.Repeat([]string{"000005.sst", "000007.log", "MANIFEST-000006", "OPTIONS-000008"}, 8) {
		checkDamage(name, random.IntN)
	}
}
