package query_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/query/queryserver"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

// newReader returns a reader that knows only genesis, and an entry of block 2. configure may change each replica.
func newReader(t *testing.T, chain *chaintest.Chain, configure func(*queryserver.HandlerConfig)) (*query.Reader, *query.Entry) {
	source := chain.StartReplica(t, chain.Steps).OpenHistory(t)
	var handlers []*queryserver.Handler
	for _, identity := range chain.Replicas {
		config := queryserver.HandlerConfig{
			Identity: new(*identity), Source: source, GetEpochs: func() *protocol.Epochs { return chain.Epochs },
			GetLastExecuted: func() (protocol.Sequence, bool) { return 0, true },
		}
		configure(&config)
		handlers = append(handlers, queryserver.NewHandler(config))
	}
	entries, err := query.AppendBlockEntries(nil, chain.GetStep(2).Block, *chain.GetStep(2).Results)
	require.NoError(t, err)
	return query.NewReader(chain.Genesis, func(ctx context.Context, replica int, payload []byte) ([]byte, error) {
		return handlers[replica].HandleQuery(ctx, 0, payload)
	}, 0), &entries[0]
}

// irregularSigner signs with the key of replica 0, the nonce, and R = [nonce]B + torsion.
type irregularSigner struct {
	nonce   uint64
	torsion *curve.EdwardsPoint
}

func (s irregularSigner) Sign(digest signing.Digest) (signature signing.Signature) {
	expanded, publicKey := sha512.Sum512(make([]byte, 32)), signing.NewPrivateKey([32]byte{}).PublicKey()
	expanded[0], expanded[31] = expanded[0]&248, expanded[31]&127|64
	secret, _ := scalar.NewFromBytesModOrder(expanded[:32])
	nonce := scalar.NewFromUint64(s.nonce)
	point := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce)
	commitment, _ := point.Add(point, s.torsion).MarshalBinary()
	challengeBytes := sha512.Sum512(slices.Concat(commitment, publicKey[:], digest[:]))
	challenge, _ := scalar.NewFromBytesModOrderWide(challengeBytes[:])
	response, _ := challenge.Add(challenge.Mul(challenge, secret), nonce).MarshalBinary()
	return signing.Signature(slices.Concat(commitment, response))
}

func TestReceiptHoldsOnlySignaturesThatEveryLibraryAccepts(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for name, signer := range map[string]irregularSigner{
		"small-order component": {7, curve.EIGHT_TORSION[1]},
		"small-order point":     {0, curve.EIGHT_TORSION[4]},
		"identity":              {0, curve.EIGHT_TORSION[0]},
	} {
		t.Run(name, func(t *testing.T) {
			reader, entry := newReader(t, chain, func(config *queryserver.HandlerConfig) {
				if config.Identity.Self == 0 {
					config.Identity.Signer = signer
				}
			})
			statement := entry.GetStatement(chain.Genesis)
			irregular := []protocol.ReplicaSignature{{Signature: signer.Sign(statement)}}
			require.NoError(t, chain.Genesis.VerifySignatures(statement, irregular, 1))
			attestation, err := reader.CollectAttestations(t.Context(), entry)
			require.NoError(t, err)
			for _, signature := range attestation.Signatures {
				if signature.Signer == 0 || !ed25519.Verify(chain.Genesis.Members[signature.Signer].ReplicaKey[:], statement[:], signature.Signature[:]) {
					t.Errorf("the receipt holds the irregular signature of replica %d", signature.Signer)
				}
			}
			attestation.Signatures[0] = irregular[0]
			_, _, err = query.NewReceipt(chain.Genesis.ClusterID, attestation).Verify(chain.Epochs)
			require.ErrorIs(t, err, protocol.ErrInvalidSignature)
		})
	}
}

func TestReceiptIsReissuedInTheLatestEpoch(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	getReceipt := func() *query.Receipt {
		reader, entry := newReader(t, chain, func(*queryserver.HandlerConfig) {})
		attestation, err := reader.CollectAttestations(t.Context(), entry)
		require.NoError(t, err)
		return query.NewReceipt(chain.Genesis.ClusterID, attestation)
	}
	const epochCount = query.MaxResponseProofs + 2
	old := getReceipt()
	for range epochCount {
		chain.RotateKeys()
	}
	reissued := getReceipt()
	_, known, err := reissued.Verify(protocol.NewEpochs(chain.Genesis))
	require.NoError(t, err)
	_, known, err = old.Verify(known)
	require.NoError(t, err)
	require.Equal(t, [3]protocol.Epoch{old.Epoch, reissued.Epoch, known.Latest().Epoch}, [3]protocol.Epoch{0, epochCount, epochCount})
	require.Equal(t, reissued.Entry, old.Entry)
}

func TestReaderIgnoresForgedEpochProofs(t *testing.T) {
	chain, forged := chaintest.NewStandard(t, 1), chaintest.NewStandard(t, 1)
	forged.RotateKeys()
	forged.GetStep(51).Proof.Certificate.Signatures[2].Signature[0] ^= 1
	reader, _ := newReader(t, chain, func(config *queryserver.HandlerConfig) {
		if config.Identity.Self == 0 {
			config.GetEpochs = func() *protocol.Epochs { return forged.Epochs }
		}
	})
	epochs, err := reader.ReadEpochs(t.Context())
	require.NoError(t, err)
	require.Equal(t, epochs.Latest().Epoch, 0)
}

func TestApplicationAnswerNeedsAgreement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, _ := newReader(t, chaintest.NewStandard(t, 1), func(config *queryserver.HandlerConfig) {
			config.QueryApplication = func(_ protocol.KeyID, payload []byte) query.StateAnswer {
				self := config.Identity.Self
				if self == 0 || string(payload) == "changing" {
					payload = fmt.Append(nil, self)
				}
				return query.StateAnswer{Sequence: 10 + protocol.Sequence(self), IsError: string(payload) == "invalid", Data: payload}
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		answer, sequence, err := reader.QueryApplication(ctx, []byte("valid"))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%s at %d", answer, sequence), "0 at 10")
		answer, err = reader.QueryAgreedAnswer(ctx, []byte("valid"))
		require.NoError(t, err)
		require.Equal(t, string(answer), "valid")
		_, err = reader.QueryAgreedAnswer(ctx, []byte("invalid"))
		require.Equal(t, errors.As(err, new(*query.ApplicationError)), true)
		if answer, err = reader.QueryAgreedAnswer(ctx, []byte("changing")); err == nil {
			t.Errorf("answer is %q, although no two replicas agree", answer)
		}
	})
}

func TestDivergedReplicaSignsNothing(t *testing.T) {
	reader, entry := newReader(t, chaintest.NewStandard(t, 1), func(config *queryserver.HandlerConfig) {
		config.HasDiverged = func() bool { return config.Identity.Self < 2 }
	})
	attestation, err := reader.CollectAttestations(t.Context(), entry)
	require.NoError(t, err)
	require.Equal(t, attestation.Signatures[0].Signer, 2)
}
