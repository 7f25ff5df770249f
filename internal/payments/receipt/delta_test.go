package receipt

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// writeClusterFile returns the path of a file with the keys that the verifier of examples/node reads. It also has twice as many
// participants as voters, which must not change the number of required signatures (W3933).
func writeClusterFile(t *testing.T, genesis *protocol.Committee) string {
	cluster := fmt.Sprintf("fingerprint = %q\ncurrency = \"EUR\"\nformat_version = %d\n", genesis.ClusterID, genesis.Version)
	for _, member := range genesis.Members {
		cluster += fmt.Sprintf("[[replicas]]\nreplica_key = \"%x\"\n", member.ReplicaKey[:])
	}
	for number := range 2 * len(genesis.Members) {
		cluster += fmt.Sprintf("[[participants]]\nreplica_key = \"%064x\"\n", number)
	}
	path := filepath.Join(t.TempDir(), "cluster.toml")
	require.NoError(t, os.WriteFile(path, []byte(cluster), 0o600))
	return path
}

// verifyWithNode runs the verifier of examples/node, which shares no code with this package.
func verifyWithNode(t *testing.T, genesis *protocol.Committee, document string) error {
	clusterPath, documentPath := writeClusterFile(t, genesis), filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(documentPath, []byte(document), 0o600))
	if output, err := exec.CommandContext(t.Context(), "node", "../../../examples/node/receipt.mjs", clusterPath, documentPath).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// The first epoch adds the keys of 2,000 rotations, so that few epochs have whole proofs of over 32 MiB.
func TestReceiptVerifiesAfterThousandsOfKeyChanges(t *testing.T) {
	const keyCount, epochCount = 4000, 125
	keys := make([]protocol.ClientKey, keyCount+epochCount)
	for index := range keys {
		seed := [32]byte{31: 1}
		binary.BigEndian.PutUint32(seed[:], uint32(index))
		keys[index].PublicKey = signing.NewPrivateKey(seed).PublicKey()
	}
	chain := chaintest.New(t, 1, 7)
	chain.RotateKeys(keys[:keyCount]...)
	for _, key := range keys[keyCount:] {
		chain.RotateKeys(key)
	}
	document := issueReceipt(t, chain, payment.Result{})
	if len(document) > 1<<20 {
		t.Errorf("the receipt has %d bytes, expected at most 1 MiB", len(document))
	}
	genuine, err := Read(strings.NewReader(document), chain.Genesis)
	require.NoError(t, err)
	replaceDelta := func(index int, delta string) string {
		tampered := *genuine
		tampered.EpochProofs = slices.Replace(slices.Clone(genuine.EpochProofs), index, index+1, delta)
		encoded, err := json.Marshal(&tampered)
		require.NoError(t, err)
		return string(encoded)
	}
	formatCopies := func(count int, offset, size uint32) string {
		return fmt.Sprintf("%08x", count) + strings.Repeat(fmt.Sprintf("%08x%08x%08x", 0, offset, size), count)
	}
	formatKey := func(index int) string { return fmt.Sprintf("%x", keys[index].PublicKey[:]) }
	checkVerifier := func(t *testing.T, verify func(document string) error) {
		require.NoError(t, verify(document))
		for expected, tampered := range map[string]string{
			"but the previous proof has 0 bytes": replaceDelta(0, formatCopies(1, 0, 1)),
			"copies up to offset 4294967297":     replaceDelta(1, formatCopies(1, 1<<32-1, 2)),
			"the proof exceeds 4194304 bytes":    replaceDelta(1, formatCopies(10_000, 0, 100_000)),
			"certificate":                        replaceDelta(0, strings.Replace(genuine.EpochProofs[0], formatKey(0), formatKey(keyCount), 1)),
			"version is 4":                       strings.Replace(document, `"version":3`, `"version":4`, 1),
		} {
			require.ErrorContains(t, verify(tampered), expected)
		}
	}
	checkVerifier(t, func(document string) error { return verifyDocument(chain.Genesis, document) })
	t.Run("node", func(t *testing.T) {
		if _, err := exec.LookPath("node"); err != nil {
			t.Skip("node is not installed")
		}
		checkVerifier(t, func(document string) error { return verifyWithNode(t, chain.Genesis, document) })
	})
}

// Random client keys give each epoch the incompressible bytes that the signatures of about 60 epochs of 31 members have.
func TestValidEpochProofsDoNotCountTowardTheSizeLimit(t *testing.T) {
	const epochCount, sizeLimit = 64, 32 << 20
	chain, random := chaintest.New(t, 1, 7), rand.NewChaCha8([32]byte{})
	for range epochCount {
		next := chain.Epochs.Latest().NewSuccessor()
		next.ClientKeys = make([]protocol.ClientKey, protocol.MaxClientKeys)
		for index := range next.ClientKeys {
			_, _ = random.Read(next.ClientKeys[index].PublicKey[:]) // It never fails.
		}
		chain.ChangeEpoch(next)
	}
	document := issueReceipt(t, chain, payment.Result{})
	require.Equal(t, len(document) > sizeLimit, true)
	padded := document + strings.Repeat(" ", sizeLimit)
	firstKey := fmt.Sprintf("%x", chain.Epochs.GetCommittee(1).ClientKeys[0].PublicKey[:])
	forged := strings.Replace(document, firstKey, strings.Repeat("0", len(firstKey)), 1)
	require.NoError(t, verifyDocument(chain.Genesis, document))
	require.ErrorContains(t, verifyDocument(chain.Genesis, padded), "the input is larger")
	require.ErrorContains(t, verifyDocument(chain.Genesis, forged), "the input is larger")
	t.Run("node", func(t *testing.T) {
		if _, err := exec.LookPath("node"); err != nil {
			t.Skip("node is not installed")
		}
		require.NoError(t, verifyWithNode(t, chain.Genesis, document))
		require.ErrorContains(t, verifyWithNode(t, chain.Genesis, padded), "more than 33554432 bytes")
		require.ErrorContains(t, verifyWithNode(t, chain.Genesis, forged), "more than 33554432 bytes")
		// A syntax error would show that the text was parsed before its size was checked.
		require.ErrorContains(t, verifyWithNode(t, chain.Genesis, `{"version":3,"epoch_proofs":[`+strings.Repeat("!", sizeLimit)), "more than 33554432 bytes")
	})
}

func TestReceiptWithoutProofsHasOneValidVersion(t *testing.T) {
	chain := chaintest.New(t, 1, 7)
	document := issueReceipt(t, chain, payment.Result{})
	tampered := strings.Replace(document, `"version":2`, `"version":3`, 1)
	require.NoError(t, verifyDocument(chain.Genesis, document))
	require.ErrorContains(t, verifyDocument(chain.Genesis, tampered), "version is 3")
	t.Run("node", func(t *testing.T) {
		if _, err := exec.LookPath("node"); err != nil {
			t.Skip("node is not installed")
		}
		require.NoError(t, verifyWithNode(t, chain.Genesis, document))
		require.ErrorContains(t, verifyWithNode(t, chain.Genesis, tampered), "version is 3")
	})
}
