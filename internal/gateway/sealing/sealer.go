// Package sealing turns the transfers that a gateway has accepted into those that it signs: compact ones whose reference and
// details are in an envelope for the creditor's owner.
package sealing

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/payments/envelope"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Ledger is the part of a query.Reader that a Sealer needs.
type Ledger interface {
	GetEpochs() *protocol.Epochs
	QueryAgreedAnswer(ctx context.Context, query []byte) ([]byte, error)
	RaiseMinimumSequence(sequence protocol.Sequence)
}

// Config describes the member and the cluster of a Sealer.
type Config struct {
	Member  protocol.MemberID
	Keyring *envelope.Keyring
	// ConfirmKeys makes the latest keys of participants in Keyring reflect the calls of Ledger.RaiseMinimumSequence.
	ConfirmKeys func(context.Context) error
	Ledger      Ledger
	// OrderVersionRead executes payment.AppendReadVersion, and returns its result and its block.
	OrderVersionRead func(context.Context) (protocol.Version, protocol.Sequence, error)
	// ReadClock returns the time since an arbitrary instant. It keeps running while the machine is suspended.
	ReadClock func() time.Duration
	// Generator has created the first GeneratedCount accounts.
	Generator      payment.AccountGenerator
	GeneratedCount int
}

// Sealer is safe for concurrent use.
type Sealer struct {
	config Config
	// owners is nil before the first load.
	owners atomic.Pointer[confirmedOwners]
	// loading is held during a load of owners.
	loading *semaphore.Weighted
	// renewals wakes RenewOwners.
	renewals chan struct{}
	// hasReadActivation means that an ordered read has returned payment.CompactVersion or a later one.
	hasReadActivation atomic.Bool
	// ibanLikeAccounts has the keys for which isKnownAccount is true.
	ibanLikeAccounts sync.Map

	// mutex guards the remaining fields.
	mutex         sync.Mutex
	latestBarrier barrier
	// invalidationSequence is the highest argument of InvalidateOwners.
	invalidationSequence protocol.Sequence
}

// New returns a sealer that knows no owner yet.
func New(config Config) *Sealer {
	return &Sealer{config: config, loading: semaphore.NewWeighted(1), renewals: make(chan struct{}, 1), latestBarrier: barrier{time: beforeAnyTime}}
}

var instructionPool = sync.Pool{New: func() any { return new(payment.Instruction) }}

// Transfer is an encoded transfer or cancellation.
type Transfer struct {
	Data []byte
	// BankCodes marks the accounts in Data that the ledger must get as bank codes.
	BankCodes payment.BankCodeAccounts
	// HasMistypedIBAN is a result of SealTransfers. Data is then unchanged, and must not be sent.
	HasMistypedIBAN bool
	// IsDeferred is a result of SealKnownTransfers. Data is then unchanged, and needs SealTransfers.
	IsDeferred bool
}

// newRun also returns a pointer to each of transfers. The caller must put the run's instruction into instructionPool.
func (s *Sealer) newRun(transfers []Transfer) (sealingRun, []*Transfer) {
	const typicalGrowth = 48
	size := 0
	pointers := make([]*Transfer, len(transfers))
	for index := range transfers {
		size += len(transfers[index].Data) + typicalGrowth
		pointers[index] = &transfers[index]
	}
	return sealingRun{Sealer: s, buffer: make([]byte, 0, size), instruction: instructionPool.Get().(*payment.Instruction)}, pointers
}

// SealKnownTransfers is SealTransfers that sets IsDeferred in place of a wait for owners.
func (s *Sealer) SealKnownTransfers(transfers []Transfer) (err error) {
	run, unsealed := s.newRun(transfers)
	defer instructionPool.Put(run.instruction)
	if known := s.owners.Load(); known != nil {
		run.table = known.table
		run.isTableFresh = s.isConfirmedSince(known, s.config.ReadClock()-envelope.PropagationTime)
		unsealed, err = run.sealForKnownOwners(unsealed)
	}
	for _, transfer := range append(unsealed, run.mistyped...) {
		transfer.IsDeferred = true
	}
	return err
}

// SealTransfers replaces Data of each of transfers, which have no envelope, unless the cluster has not reached
// payment.CompactVersion. It waits for the replicas if it does not know the owner of an account, and if an envelope
// needs keys and owners that it has not confirmed within envelope.PropagationTime.
func (s *Sealer) SealTransfers(ctx context.Context, transfers []Transfer) error {
	run, unsealed := s.newRun(transfers)
	defer instructionPool.Put(run.instruction)
	callTime := s.config.ReadClock()
	for {
		if err := run.sealTransfers(ctx, callTime, unsealed); err != nil || len(run.unresolvedIDs) == 0 {
			return err
		}
		if run.mayExist == nil {
			run.mayExist = map[string]bool{}
		}
		if err := s.resolveMistypedIDs(ctx, callTime, run.unresolvedIDs, run.mayExist); err != nil {
			return err
		}
		unsealed = run.mistyped
		run.mistyped = nil
		run.unresolvedIDs = nil
	}
}

// sealTransfers replaces Data of each of unsealed, or appends it to mistyped. It overwrites unsealed.
func (r *sealingRun) sealTransfers(ctx context.Context, callTime time.Duration, unsealed []*Transfer) error {
	earliestTime := callTime - envelope.PropagationTime
	known, err := r.getKnownOwners(ctx)
	if known != nil {
		r.table = known.table
		r.isTableFresh = r.isConfirmedSince(known, earliestTime)
		unsealed, err = r.sealForKnownOwners(unsealed)
	}
	r.isTableCurrent = known == nil || r.hasUndecidedAccount
	if r.isTableCurrent {
		earliestTime = callTime
	}
	if err == nil && (r.isTableCurrent || !r.isTableFresh && len(unsealed) > 0) {
		r.table, err = r.confirmOwners(ctx, earliestTime)
		if r.table == nil {
			return err
		}
		r.isTableFresh = true
		unsealed, err = r.sealForKnownOwners(unsealed)
	}
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(unsealed, payment.MaxOwnerQueryAccounts) {
		if err := r.sealForQueriedOwners(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

// sealingRun is one call of SealTransfers or SealKnownTransfers.
type sealingRun struct {
	*Sealer
	table *ownerTable
	// isTableFresh means that table is recent enough for an envelope.
	isTableFresh bool
	// isTableCurrent means that table reflects every block from before the call. hasUndecidedAccount means that a transfer needs that.
	isTableCurrent, hasUndecidedAccount bool
	// mistyped holds the transfers that have HasMistypedIBAN, and unresolvedIDs their IDs of classMistyped that mayExist lacks.
	mistyped      []*Transfer
	unresolvedIDs []string
	// mayExist holds the results of resolveMistypedIDs.
	mayExist map[string]bool
	// buffer holds the results.
	buffer []byte
	// instruction is the result of decodeTransfer, and creditorCode the entry of its creditor if hasCreditorCode is set.
	instruction     *payment.Instruction
	creditorCode    payment.BankCodeOwner
	hasCreditorCode bool
	// needsCurrentMapping means that instruction is a return from a customer who has not received its original.
	needsCurrentMapping bool
}

// sealForKnownOwners returns the elements of transfers that it has not replaced, in the same memory.
func (r *sealingRun) sealForKnownOwners(transfers []*Transfer) (unsealed []*Transfer, err error) {
	unsealed = transfers[:0]
	for _, transfer := range transfers {
		r.decodeTransfer(transfer)
		classes := [...]accountClass{r.classifyAccount(r.instruction.Account), r.classifyAccount(r.instruction.Creditor)}
		transfer.HasMistypedIBAN = slices.Contains(classes[:], classMistyped)
		if transfer.HasMistypedIBAN {
			r.mistyped = append(r.mistyped, transfer)
			continue
		}
		isUndecided := !r.isTableCurrent && slices.Contains(classes[:], classUndecided)
		r.hasUndecidedAccount = r.hasUndecidedAccount || isUndecided
		recipient, isKnown := r.findRecipient()
		if isUndecided || !isKnown || !r.isTableFresh && r.instruction.NeedsEnvelope() {
			unsealed = append(unsealed, transfer)
			continue
		}
		transfer.Data, err = r.encodeTransfer(recipient)
		if err != nil {
			return nil, err
		}
	}
	return unsealed, nil
}

// classifyAccount takes an account of the decoded transfer.
func (r *sealingRun) classifyAccount(account []byte) accountClass {
	class := r.table.classifyAccount(string(account))
	if class != classMistyped {
		return class
	}
	id := string(account)
	mayExist, isResolved := r.mayExist[id]
	switch {
	// The ledger accepts an IBAN of the wrong size, so a payment of an earlier release may have one, and its return must too.
	case r.instruction.Purpose == payment.PurposeReturn && payment.IsValidIBAN(id):
		return classCustomer
	case mayExist:
		return classPublic
	case !isResolved:
		r.unresolvedIDs = append(r.unresolvedIDs, id)
	}
	return classMistyped
}

// decodeTransfer also moves the IBANs behind settlement accounts into the envelope.
func (r *sealingRun) decodeTransfer(encoded *Transfer) {
	transfer := r.instruction
	_ = transfer.Decode(encoded.Data) // The gateway has encoded it.
	r.creditorCode, r.hasCreditorCode = r.table.findBankCode(transfer.Creditor)
	hidesDebtor, hidesCreditor := encoded.BankCodes.Debtor, encoded.BankCodes.Creditor
	if r.table.hasMappedCodes && !transfer.Purpose.IsLiquidity() {
		debtorCode, _ := r.table.findBankCode(transfer.Account)
		hidesDebtor = hidesDebtor || debtorCode.IsMapped
		hidesCreditor = hidesCreditor || r.creditorCode.IsMapped
	}
	transfer.HideAccounts(hidesDebtor, hidesCreditor)
	r.needsCurrentMapping = hidesDebtor && encoded.BankCodes.HasOtherDebtor && r.config.Ledger.GetEpochs().Latest().Version >= payment.CurrentMappingVersion
}

// findRecipient returns the owner of the decoded transfer's creditor, or payment.NoMember if only the payer reads its envelope.
func (r *sealingRun) findRecipient() (recipient int, isKnown bool) {
	transfer := r.instruction
	switch {
	case transfer.IsCancellation || !transfer.NeedsEnvelope():
		return payment.NoMember, true
	case transfer.HasCreditorMember && transfer.Purpose == payment.PurposeReturn:
		return r.table.getCurrentOwner(transfer.CreditorMember), true
	case r.hasCreditorCode:
		return int(r.creditorCode.Member), true
	}
	// The trial accounts of all members share one bank code. The cluster file defines their owners.
	index, isGenerated := r.config.Generator.FindIndex(transfer.Creditor)
	if isGenerated && index < r.config.GeneratedCount {
		return r.table.getCurrentOwner(payment.GetGeneratedOwner(index, r.config.Generator.MemberCount)), true
	}
	if !transfer.HasCreditorMember && !r.table.hasOtherIDs && !payment.IsValidIBAN(string(transfer.Creditor)) {
		return payment.NoMember, true
	}
	creditor, isKnown := r.table.findCreditor(transfer.Creditor)
	return getPayee(transfer, creditor), isKnown
}

// encodeTransfer returns the decoded transfer, with an envelope for recipient if it needs one.
func (r *sealingRun) encodeTransfer(recipient int) (_ []byte, err error) {
	// A transfer never settles if it is to no member, to a former one, or to another than it names.
	isMisnamed := r.instruction.HasCreditorMember && r.instruction.CreditorMember != recipient && r.instruction.Purpose != payment.PurposeReturn
	if recipient == payment.NoMember || r.table.isFormerMember(recipient) || isMisnamed {
		recipient = int(r.config.Member)
	}
	if r.needsCurrentMapping {
		r.instruction.SelectCurrentMapping()
	}
	start := len(r.buffer)
	if r.instruction.NeedsEnvelope() {
		r.buffer, err = r.config.Keyring.AppendSealed(r.buffer, &r.instruction.Fields, protocol.MemberID(recipient))
	} else {
		r.buffer = r.instruction.AppendCompact(r.buffer)
	}
	return slices.Clip(r.buffer[start:]), err
}

func (r *sealingRun) sealForQueriedOwners(ctx context.Context, transfers []*Transfer) error {
	accounts := make([]string, len(transfers))
	for index, transfer := range transfers {
		r.decodeTransfer(transfer)
		accounts[index] = string(r.instruction.Creditor)
	}
	creditors, err := r.queryCreditors(ctx, accounts)
	if err != nil {
		return err
	}
	r.table.addAccounts(accounts, creditors)
	for index, transfer := range transfers {
		r.decodeTransfer(transfer)
		transfer.Data, err = r.encodeTransfer(getPayee(r.instruction, creditors[index]))
		if err != nil {
			return err
		}
	}
	return nil
}
