package receipt

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// documentedVerifier follows docs/reference/receipt-format.md with the standard library alone.
type documentedVerifier struct {
	*testing.T
	// version and epoch are encoded as in a statement.
	fingerprint, version, epoch []byte
	voterKeys                   map[int][]byte
	input                       *bytes.Buffer
}

func (v *documentedVerifier) decodeHex(text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(v, err)
	return data
}

func (v *documentedVerifier) readList(elementSize int) [][]byte {
	return slices.Collect(slices.Chunk(v.input.Next(elementSize*int(binary.BigEndian.Uint32(v.input.Next(4)))), elementSize))
}

func (v *documentedVerifier) checkSignature(signer int, signature []byte, tag byte, hash [32]byte, numbers []byte) {
	statement := sha256.Sum256(slices.Concat(v.version, []byte{tag}, v.fingerprint, v.epoch, hash[:], numbers))
	require.Equal(v, ed25519.Verify(v.voterKeys[signer], statement[:], signature), true)
}

func (v *documentedVerifier) followProof(proof []byte) {
	v.input = bytes.NewBuffer(proof)
	viewAndSequence := v.input.Next(16 + 40)[:16]
	require.Equal(v, v.input.Next(1)[0], 2)
	for _, size := range []int{58, 26, 90} {
		v.readList(size)
	}
	v.input.Next(4 + 25)
	v.readList(90)
	require.Equal(v, v.input.Next(1)[0], 1)
	epoch, version, members := v.input.Next(4), v.input.Next(1), make([][]byte, binary.BigEndian.Uint32(v.input.Next(4)))
	for number := range members {
		members[number] = v.input.Next(33)
		for range 3 {
			v.readList(1)
		}
	}
	v.readList(35)
	v.input.Next(36)
	v.readList(66)
	hash := sha256.Sum256(proof[:len(proof)-v.input.Len()])
	require.Equal(v, string(v.input.Next(2+16+32)), string(slices.Concat([]byte{0, 5}, viewAndSequence, hash[:])))
	votes := v.readList(66)
	require.Equal(v, [2]int{len(votes), v.input.Len()}, [2]int{5, 0})
	for _, vote := range votes {
		v.checkSignature(int(binary.BigEndian.Uint16(vote)), vote[2:], 5, hash, viewAndSequence)
	}
	v.epoch, v.version = epoch, version
	for number, member := range members {
		require.Equal(v, member[0], 2)
		v.voterKeys[number] = member[1:]
	}
}

func TestReceiptHasTheDocumentedLayout(t *testing.T) {
	genesis, document := newReceipt(t, payment.Result{CreditorMember: 6})
	decoded, err := Read(strings.NewReader(document), genesis)
	require.NoError(t, err)
	v := &documentedVerifier{T: t, fingerprint: genesis.ClusterID[:], version: []byte{byte(genesis.Version)}, epoch: make([]byte, 4), voterKeys: map[int][]byte{}}
	for number, member := range genesis.Members {
		v.voterKeys[number] = member.ReplicaKey[:]
	}
	for _, proof := range decoded.EpochProofs {
		v.followProof(v.decodeHex(proof))
	}
	for _, signature := range decoded.Signatures {
		v.checkSignature(int(signature.Replica), v.decodeHex(signature.Signature), 12, sha256.Sum256(v.decodeHex(decoded.Entry)), nil)
	}
	const expected = "0000000000000028 00000005 0003 00000012 80 e209 207031 4066726f6d 20746f 72656e74 00000002 8206 18fae2769b0fcd15"
	require.Equal(t, decoded.Entry, strings.ReplaceAll(expected, " ", ""))
}

func TestReceiptsOfFormat1StillVerify(t *testing.T) {
	cluster, err := config.LoadCluster("testdata/format-1/cluster.toml")
	require.NoError(t, err)
	for _, name := range []string{"settled.json", "rejected.json"} {
		document, err := os.ReadFile("testdata/format-1/" + name)
		require.NoError(t, err)
		require.NoError(t, verifyDocument(cluster.ToProtocol(), string(document)))
		var genuine any
		require.NoError(t, json.Unmarshal(document, &genuine))
		original, err := Read(bytes.NewReader(document), nil)
		require.NoError(t, err)
		for _, variant := range listTamperedValues(genuine) {
			tampered, err := json.Marshal(variant)
			require.NoError(t, err)
			// Removing a field whose value is zero changes nothing.
			if decoded, _ := Read(bytes.NewReader(tampered), nil); !reflect.DeepEqual(decoded, original) && verifyDocument(cluster.ToProtocol(), string(tampered)) == nil {
				t.Errorf("the tampered receipt %s passes", tampered)
			}
		}
	}
}
