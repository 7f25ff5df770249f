package sealing

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

const testBankCode, testIBAN = "DE37040044", "DE89370400440532013000"

// staleCluster answers each query from the oldest block that the reader accepts. Member m has the gateway key m.
type staleCluster struct {
	envelope.KeyDirectory
	epochs *protocol.Epochs

	mutex sync.Mutex
	// owners holds the owner of testBankCode after each block.
	owners                       []uint16
	minimumSequence              protocol.Sequence
	orderedReadCount, queryCount int
	orderError                   error
}

func getTestKey(member protocol.MemberID) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(member)}, ed25519.SeedSize))
}

func (c *staleCluster) FindKey(number payment.KeyNumber) (envelope.ListedKey, bool, error) {
	member := protocol.MemberID(number)
	return envelope.ListedKey{Number: number, Member: member, PublicKey: signing.PublicKey(getTestKey(member)[ed25519.SeedSize:])}, true, nil
}

func (c *staleCluster) FindHolder(number payment.KeyNumber) (envelope.KeyHolder, bool, error) {
	return envelope.KeyHolder{Member: protocol.MemberID(number)}, true, nil
}

func (c *staleCluster) FindGatewayKey(member protocol.MemberID) (payment.KeyNumber, bool, error) {
	return payment.KeyNumber(member), true, nil
}

func (c *staleCluster) GetEpochs() *protocol.Epochs { return c.epochs }

func (c *staleCluster) RaiseMinimumSequence(sequence protocol.Sequence) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.minimumSequence = max(c.minimumSequence, sequence)
}

func (c *staleCluster) QueryAgreedAnswer(_ context.Context, query []byte) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queryCount++
	if accounts, isValid := payment.DecodeQueryCreditors(query); isValid {
		return payment.EncodeCreditors([]payment.Creditor{{Owner: 3, RequiresMember: accounts[0] == "opened"}}), nil
	}
	listed := payment.BankCodeOwner{HasOwner: true, HasSeveralAccounts: true, Member: c.owners[c.minimumSequence]}
	copy(listed.Code[:], testBankCode)
	return payment.EncodeBankCodeListing(&payment.BankCodeListing{Revision: uint64(listed.Member), HasOtherIDs: true, Codes: []payment.BankCodeOwner{listed}}), nil
}

// appendBlock saves a block after which owner has testBankCode.
func (c *staleCluster) appendBlock(owner uint16) protocol.Sequence {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.owners = append(c.owners, owner)
	return protocol.Sequence(len(c.owners) - 1)
}

func (c *staleCluster) orderVersionRead(context.Context) (protocol.Version, protocol.Sequence, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.orderedReadCount++
	c.owners = append(c.owners, c.owners[len(c.owners)-1])
	return payment.CompactVersion, protocol.Sequence(len(c.owners) - 1), c.orderError
}

// startSealer returns the sealer of member 0 in a cluster whose member 1 has testBankCode.
func startSealer(t *testing.T) (*Sealer, *staleCluster) {
	cluster := &staleCluster{epochs: protocol.NewEpochs(fixture.NewCommittee(4)), owners: []uint16{1}}
	startTime := time.Now()
	sealer := New(Config{
		Ledger: cluster, OrderVersionRead: cluster.orderVersionRead, ConfirmKeys: func(context.Context) error { return nil },
		ReadClock: func() time.Duration { return time.Since(startTime) },
		Keyring: envelope.NewKeyring(envelope.Config{
			Keys: cluster, FindPrivateKey: func([ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) { return getTestKey(0), nil },
		}),
	})
	go sealer.RenewOwners(t.Context())
	return sealer, cluster
}

// sealPayment returns the member for which a payment is encrypted. Its default creditor is testIBAN.
func sealPayment(t *testing.T, sealer *Sealer, transfer payment.Transfer) (recipient int, _ error) {
	transfer.ID = "p"
	transfer.Debtor = "debtor"
	transfer.Creditor = cmp.Or(transfer.Creditor, testIBAN)
	transfer.Amount = 1
	data, err := payment.AppendUnsealedTransfer(nil, transfer)
	require.NoError(t, err)
	transfers := []Transfer{{Data: data}}
	err = sealer.SealTransfers(t.Context(), transfers)
	var instruction payment.Instruction
	require.NoError(t, instruction.Decode(transfers[0].Data))
	return int(instruction.Envelope.RecipientKey), err
}

var privateTransfer = payment.Transfer{Reference: "private"}

func requireRecipient(t *testing.T, sealer *Sealer, transfer payment.Transfer, expected int) {
	t.Helper()
	recipient, err := sealPayment(t, sealer, transfer)
	require.NoError(t, err)
	require.Equal(t, recipient, expected)
}

func TestEnvelopeIsForTheOwnerAfterThePropagationTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sealer, cluster := startSealer(t)
		requireRecipient(t, sealer, privateTransfer, 1)
		for index, pause := range []time.Duration{envelope.PropagationTime + 1, time.Hour} {
			cluster.appendBlock(uint16(2 + index))
			time.Sleep(pause)
			requireRecipient(t, sealer, privateTransfer, 2+index)
		}
		require.Equal(t, cluster.orderedReadCount, 3)
	})
}

func TestLateReplyConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sealer, cluster := startSealer(t)
		requireRecipient(t, sealer, privateTransfer, 1)
		sendTime := sealer.config.ReadClock()
		sequence := cluster.appendBlock(1)
		cluster.appendBlock(2)
		time.Sleep(time.Minute)
		sealer.ObserveExecution(sendTime, sequence)
		synctest.Wait()
		requireRecipient(t, sealer, privateTransfer, 2)
	})
}

func TestOnlyAnEnvelopeNeedsAConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sealer, cluster := startSealer(t)
		requireRecipient(t, sealer, privateTransfer, 1)
		time.Sleep(time.Minute)
		cluster.orderError = errors.New("no quorum")
		_, err := sealPayment(t, sealer, privateTransfer)
		require.ErrorIs(t, err, cluster.orderError)
		_, err = sealPayment(t, sealer, payment.Transfer{})
		require.NoError(t, err)
	})
}

func TestSteadyLoadWaitsForNoConfirmation(t *testing.T) {
	for _, interval := range []time.Duration{10 * time.Millisecond, 990 * time.Millisecond, 1900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 20 * time.Second
			sealer, cluster := startSealer(t)
			requireRecipient(t, sealer, privateTransfer, 1)
			var recipients []int
			for sealer.config.ReadClock() < duration {
				queryCount := cluster.queryCount
				recipient, err := sealPayment(t, sealer, privateTransfer)
				require.NoError(t, err)
				require.Equal(t, cluster.queryCount, queryCount)
				recipients = append(recipients, recipient)
				sealer.ObserveExecution(sealer.config.ReadClock(), cluster.appendBlock(2))
				time.Sleep(interval)
				synctest.Wait()
			}
			require.Equal(t, cluster.orderedReadCount, 1)
			require.Equal(t, cluster.queryCount <= 2+int(duration/renewalAge), true)
			staleCount := slices.Index(recipients, 2)
			require.Equal(t, staleCount > 0 && time.Duration(staleCount-1)*interval <= envelope.PropagationTime, true)
		})
	}
}

func TestOnlyTransfersThatNeedReplicasAreDeferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sealer, cluster := startSealer(t)
		const unlistedIBAN = "GB82WEST12345698765432"
		listDeferred := func() (areDeferred [3]bool) {
			var transfers []Transfer
			for _, creditor := range []string{testIBAN, unlistedIBAN, "opened"} {
				data, err := payment.AppendUnsealedTransfer(nil, payment.Transfer{ID: "p", Debtor: "debtor", Creditor: creditor, Amount: 1, Reference: "private"})
				require.NoError(t, err)
				transfers = append(transfers, Transfer{Data: data})
			}
			requestCount := cluster.queryCount + cluster.orderedReadCount
			require.NoError(t, sealer.SealKnownTransfers(transfers))
			require.Equal(t, cluster.queryCount+cluster.orderedReadCount, requestCount)
			for index, transfer := range transfers {
				require.Equal(t, bytes.Contains(transfer.Data, []byte("private")), transfer.IsDeferred)
				areDeferred[index] = transfer.IsDeferred
			}
			return areDeferred
		}
		require.Equal(t, listDeferred(), [3]bool{true, true, true})
		requireRecipient(t, sealer, privateTransfer, 1)
		require.Equal(t, listDeferred(), [3]bool{false, true, true})
		time.Sleep(envelope.PropagationTime + 1)
		require.Equal(t, listDeferred(), [3]bool{true, true, true})
		requireRecipient(t, sealer, privateTransfer, 1)
		sealer.InvalidateOwners(cluster.appendBlock(2))
		require.Equal(t, listDeferred(), [3]bool{true, true, true})
	})
}

func TestInvalidatedOwnersAreReadAgainAtOnce(t *testing.T) {
	sealer, cluster := startSealer(t)
	requireRecipient(t, sealer, privateTransfer, 1)
	sealer.InvalidateOwners(cluster.appendBlock(2))
	requireRecipient(t, sealer, privateTransfer, 2)
}

func TestOnlyThePayerReadsAPaymentThatNamesAnotherMemberThanTheOwner(t *testing.T) {
	sealer, _ := startSealer(t)
	for namedMember, expected := range map[int]int{1: 1, 2: 0} {
		requireRecipient(t, sealer, payment.Transfer{Reference: "private", HasCreditorMember: true, CreditorMember: namedMember}, expected)
	}
}

func TestOnlyThePayerReadsAPaymentThatLacksARequiredMember(t *testing.T) {
	sealer, _ := startSealer(t)
	// The second round uses the cache.
	for range 2 {
		requireRecipient(t, sealer, payment.Transfer{Reference: "private", Creditor: "opening"}, 3)
		requireRecipient(t, sealer, payment.Transfer{Reference: "private", Creditor: "opened"}, 0)
		requireRecipient(t, sealer, payment.Transfer{Reference: "private", Creditor: "opened", HasCreditorMember: true, CreditorMember: 3}, 3)
		requireRecipient(t, sealer, payment.Transfer{Reference: "private", Creditor: "opened", HasCreditorMember: true, CreditorMember: 2}, 0)
	}
}
