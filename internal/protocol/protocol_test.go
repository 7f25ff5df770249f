package protocol

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/protocol/signing"
)

// newTestIdentities returns the replicas of a cluster in which member i's client key is replica i's key.
func newTestIdentities(size int) []*Identity {
	var identities []*Identity
	var replicaKeys []signing.PublicKey
	var clientKeys []ClientKey
	for index := range size {
		key := signing.NewPrivateKey([32]byte{byte(index)})
		replicaKeys, clientKeys = append(replicaKeys, key.PublicKey()), append(clientKeys, ClientKey{Member: MemberID(index), PublicKey: key.PublicKey()})
		identities = append(identities, &Identity{Self: MemberID(index), Signer: key})
	}
	committee := NewCommittee(Hash{1}, NewGenesisConfiguration(replicaKeys, clientKeys), signing.NewVerifier())
	for _, identity := range identities {
		identity.Committee = committee
	}
	return identities
}

func newTestBatch(identity *Identity) *Batch {
	request := &Request{Key: KeyID(identity.Self), Session: 1, Number: 1, InstructionCount: 2, Payload: AppendItem(AppendItem(nil, []byte("first")), nil)}
	request.Sign(identity.Committee, identity.Signer)
	requests := []*Request{request}
	if identity.Committee.Version > Version1 {
		requests = append(requests, newSignedRequests(identity, 2, 0)...)
	}
	return identity.NewBatch(Position{Incarnation: 1, Number: 1}, requests)
}

func certifyBlock(signers []*Identity, phase Phase, block *Block) CertifiedBlock {
	certificate := &Certificate{Phase: phase, Block: block.ID()}
	for _, signer := range signers {
		certificate.Signatures = append(certificate.Signatures, signer.NewVote(phase, block.ID()).ReplicaSignature)
	}
	return CertifiedBlock{Block: block, Certificate: certificate}
}

func newTestClaims(signers []*Identity, view View, highest CertifiedBlock) []Claim {
	var claims []Claim
	for _, signer := range signers {
		claims = append(claims, signer.NewViewChange(view, highest).Claim)
	}
	return claims
}

func newTestMessages() []Message { return newTestMessagesOf(MaxVersion) }

func newTestMessagesOf(version Version) []Message {
	identities := newTestIdentities(4)
	self := identities[1]
	self.Committee.Version = version
	batch, recovery := newTestBatch(self), self.NewRecoveryRequest(Nonce{7}, 0)
	block := self.Committee.NewChild(&Block{}, BlockContent{View: 1, Batches: []BatchRef{batch.BatchRef}, RecoveryRequests: []RecoveryRequest{*recovery}})
	certified := certifyBlock(identities[:3], PhasePrepare, block)
	manifest := &Manifest{Block: block, Lanes: make([]Position, 4), Chunks: []ChunkRef{{Hash: Hash{2}, Size: 3}}}
	checkpointVote, counter := self.NewCheckpointVote(manifest.Checkpoint()), self.NewSignedCounter(Counter{Index: 4})
	lanes, id := []LanePosition{batch.LanePosition}, FetchID{ID: 9}
	change := &EpochChange{Next: self.Committee.NewSuccessor()}
	last := certifyBlock(identities[:3], PhaseCommit, self.Committee.NewChild(block, BlockContent{View: 1, Change: change}))
	return []Message{
		batch, &Acknowledgment{Lanes: lanes}, &Overdue{Lanes: lanes, Recoveries: []RecoveryRequest{*recovery}},
		&LaneRequest{After: lanes[0]}, &LaneResponse{Batches: []*Batch{batch}},
		self.NewProposal(block), self.NewVote(PhaseCommit, block.ID()), certified.Certificate,
		self.NewSuspect(3), &TimeoutCertificate{View: 3, Suspects: []Suspect{*self.NewSuspect(3)}},
		self.NewViewChange(2, certified), self.NewNewView(5, newTestClaims(identities[:3], 5, certified), certified),
		&Status{Progress: Progress{InstalledView: 1}, Voting: true, Counter: counter, SentAt: 5}, &CertificateRequest{},
		&Probe{Nonce: Nonce{1}}, &ProbeResponse{Counter: counter}, recovery,
		checkpointVote, &CheckpointCertificate{Checkpoint: checkpointVote.Checkpoint, Signatures: []ReplicaSignature{checkpointVote.ReplicaSignature}},
		&HeaderRequest{FetchID: id, Count: 1}, &HeaderResponse{FetchID: id, Headers: []*Block{block}},
		&BatchRequest{FetchID: id, Locations: []BatchLocation{{Sequence: 1}}}, &BatchResponse{FetchID: id, Batches: []*Batch{batch}},
		&ManifestRequest{FetchID: id}, &ManifestResponse{FetchID: id, Manifest: manifest},
		&ChunkRequest{FetchID: id, Chunks: []ChunkSelector{{Index: 1, HasBase: true, Base: 2}}}, &ChunkResponse{FetchID: id, Chunks: [][]byte{{1, 2}}},
		&HistoryRequest{FetchID: id, First: 1, Last: 2},
		&HistoryResponse{FetchID: id, Blocks: []ExecutedBlock{{FullBlock: FullBlock{Block: block, Batches: []*Batch{batch}}, Results: BlockResults{Data: []byte{1}}}}},
		self.NewClockReading(block.ID().Rank(), 7), self.NewChangeApproval(&change.Next),
		&EpochProofs{Proofs: []*EpochProof{{Last: last.Block, Certificate: last.Certificate}}},
		&Ping{Nonce: Nonce{3}, IsReply: true},
		&RelayRequest{Relay: 2, Direct: []MemberID{3}, Batch: batch}, &MissedBatch{Position: batch.Position},
		&CertificateRelay{Certificate: last.Certificate, Receivers: []MemberID{2, 3}}, &LateBatch{LanePosition: batch.LanePosition},
		&Inventory{State: ReceiverPaused, Runs: []HeldRun{{First: lanes[0], DigestPrefixes: []uint32{7}}}},
		&NextProposal{Interval: 14},
	}
}

func TestEveryKindRoundTripsAndRejectsTruncation(t *testing.T) {
	messages := newTestMessages()
	if len(messages) != int(KindCount) {
		t.Fatalf("%d sample messages, expected %d", len(messages), KindCount)
	}
	for index, message := range messages {
		encoded := EncodeMessage(0, message)
		_, decoded, err := DecodeMessage(encoded)
		if err != nil || decoded.Kind() != Kind(index) || !bytes.Equal(EncodeMessage(0, decoded), encoded) {
			t.Fatalf("%s does not round-trip: %v", message.Kind(), err)
		}
		for size := range encoded {
			if _, _, err := DecodeMessage(encoded[:size]); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%s cut to %d bytes: error is %v, expected ErrMalformed", message.Kind(), size, err)
			}
		}
		if _, _, err := DecodeMessage(append(encoded, 0)); !errors.Is(err, ErrMalformed) {
			t.Fatalf("%s with a trailing byte: error is %v, expected ErrMalformed", message.Kind(), err)
		}
	}
}

// FuzzDecodeMessage checks that every accepted encoding is canonical and that verification does not panic.
func FuzzDecodeMessage(f *testing.F) {
	for _, message := range newTestMessages() {
		f.Add(EncodeMessage(0, message))
	}
	committee := newTestIdentities(4)[0].Committee
	f.Fuzz(func(t *testing.T, data []byte) {
		epoch, message, err := DecodeMessage(data)
		if err != nil {
			return
		}
		if !bytes.Equal(EncodeMessage(epoch, message), data) {
			t.Fatalf("%s has two encodings", message.Kind())
		}
		switch m := message.(type) {
		case *Batch:
			_ = committee.VerifyBatch(m)
		case *Proposal:
			_ = errors.Join(committee.VerifyProposal(m), testCommittee.ValidateChild(&Block{}, m.Block), new(make(Lanes, 4)).Advance(m.Block))
		case *Certificate:
			_ = committee.VerifyCertificate(m)
		case *TimeoutCertificate:
			_ = committee.VerifyTimeoutCertificate(m)
		case *NewView:
			_ = committee.VerifyNewView(m)
		case *CheckpointCertificate:
			_ = committee.VerifyCheckpointCertificate(m)
		case Signed:
			_ = committee.VerifySigned(m)
		}
	})
}

func TestQuorumsIntersectInACorrectReplicaAndSurviveFaults(t *testing.T) {
	for size := MinReplicas; size <= MaxReplicas; size++ {
		committee := NewCommittee(Hash{}, NewGenesisConfiguration(make([]signing.PublicKey, size), nil), nil)
		quorum, faulty := committee.Quorum(), committee.MaxFaulty()
		if 2*quorum-size <= faulty || 2*(quorum-1)-size > faulty || quorum > size-faulty || 3*faulty >= size || 3*(faulty+1) < size {
			t.Fatalf("size %d has quorum %d and tolerates %d", size, quorum, faulty)
		}
	}
}

func TestEveryQuorumIncludesACorrectVerifier(t *testing.T) {
	for _, size := range []int{4, 5, 6, 7, 31, 100, 301} {
		committee := NewCommittee(Hash{}, NewGenesisConfiguration(make([]signing.PublicKey, size), nil), nil)
		for offset := range 512 {
			bystanderCount := 0
			for replica := range size {
				if !committee.IsVerifier(MemberID(replica), Hash{byte(offset >> 8), byte(offset)}) {
					bystanderCount++
				}
			}
			if bystanderCount+committee.MaxFaulty() >= committee.Quorum() {
				t.Fatalf("size %d: %d replicas that skip the check and the faulty ones form a quorum", size, bystanderCount)
			}
		}
	}
}

func TestEveryByteOfABatchIsAuthenticated(t *testing.T) {
	identity := newTestIdentities(4)[2]
	batch := newTestBatch(identity)
	var decoded Batch
	if err := errors.Join(Decode(batch.Encoded, &decoded), identity.Committee.VerifyBatch(&decoded)); err != nil || decoded.BatchRef != batch.BatchRef {
		t.Fatalf("intact batch has reference %v, expected %v: %v", decoded.BatchRef, batch.BatchRef, err)
	}
	for index := range batch.Encoded {
		damaged := slices.Clone(batch.Encoded)
		damaged[index] ^= 1
		var altered Batch
		if Decode(damaged, &altered) == nil && (altered.Digest == batch.Digest || identity.Committee.VerifyBatch(&altered) == nil) {
			t.Fatalf("a flip in byte %d keeps the digest or the signatures valid", index)
		}
	}
}

func TestInvalidCertificatesAreRejected(t *testing.T) {
	identities := newTestIdentities(4)
	committee, block := identities[0].Committee, testCommittee.NewChild(&Block{}, BlockContent{View: 1})
	if err := committee.VerifyCertificate(certifyBlock(identities[1:], PhaseCommit, block).Certificate); err != nil {
		t.Fatal(err)
	}
	otherCluster, otherEpoch := newTestIdentities(4), newTestIdentities(4)
	otherCluster[0].Committee.ClusterID, otherEpoch[0].Committee.Epoch = Hash{2}, 1
	relabeled, unknownSigner := certifyBlock(identities[1:], PhasePrepare, block), certifyBlock(identities[1:], PhaseCommit, block)
	relabeled.Certificate.Phase, unknownSigner.Certificate.Signatures[2].Signer = PhaseCommit, 4
	for name, certified := range map[string]CertifiedBlock{
		"short of a quorum": certifyBlock(identities[:2], PhaseCommit, block),
		"signed twice":      certifyBlock([]*Identity{identities[0], identities[1], identities[1]}, PhaseCommit, block),
		"other cluster":     certifyBlock(otherCluster[1:], PhaseCommit, block),
		"other epoch":       certifyBlock(otherEpoch[1:], PhaseCommit, block),
		"other phase":       relabeled,
		"unknown signer":    unknownSigner,
	} {
		if committee.VerifyCertificate(certified.Certificate) == nil {
			t.Errorf("certificate was accepted: %s", name)
		}
	}
}

func TestTimeoutCertificateNeedsAQuorumAtOrAboveItsView(t *testing.T) {
	identities := newTestIdentities(4)
	suspects := []Suspect{*identities[0].NewSuspect(5), *identities[1].NewSuspect(9), *identities[2].NewSuspect(6)}
	verify := func(view View, suspects []Suspect) error {
		return identities[0].Committee.VerifyTimeoutCertificate(&TimeoutCertificate{View: view, Suspects: suspects})
	}
	if err := verify(5, suspects); err != nil {
		t.Error(err)
	}
	if verify(6, suspects) == nil || verify(6, suspects[1:]) == nil {
		t.Error("view 6 is certified by two SUSPECTs")
	}
}

func TestInvalidNewViewsAreRejected(t *testing.T) {
	identities := newTestIdentities(4)
	committee, leader, quorum := identities[0].Committee, identities[2], identities[:3]
	first := certifyBlock(quorum, PhasePrepare, testCommittee.NewChild(&Block{}, BlockContent{View: 1}))
	second := certifyBlock(quorum, PhasePrepare, testCommittee.NewChild(first.Block, BlockContent{View: 1, RecoveryRequests: []RecoveryRequest{*identities[0].NewRecoveryRequest(Nonce{1}, 0)}}))
	if err := committee.VerifyNewView(leader.NewNewView(2, newTestClaims(identities[1:], 2, first), second)); err != nil {
		t.Fatal(err)
	}
	for name, newView := range map[string]*NewView{
		"not the leader":           identities[1].NewNewView(2, newTestClaims(quorum, 2, first), first),
		"short of a quorum":        leader.NewNewView(2, newTestClaims(quorum[:2], 2, first), first),
		"claims for another view":  leader.NewNewView(6, newTestClaims(quorum, 2, first), first),
		"anchor below a claim":     leader.NewNewView(2, newTestClaims(quorum, 2, second), first),
		"genesis below a claim":    leader.NewNewView(2, newTestClaims(quorum, 2, first), CertifiedBlock{}),
		"anchor without a quorum":  leader.NewNewView(2, newTestClaims(quorum, 2, first), certifyBlock(quorum[:2], PhasePrepare, first.Block)),
		"claim before a recovery":  leader.NewNewView(2, newTestClaims(quorum, 2, first), second),
		"anchor from the new view": identities[1].NewNewView(1, newTestClaims(quorum, 1, first), first),
	} {
		if committee.VerifyNewView(newView) == nil {
			t.Errorf("NEW-VIEW was accepted: %s", name)
		}
	}
}

func TestInvalidChildrenAreRejected(t *testing.T) {
	identity := newTestIdentities(4)[0]
	recovery := *identity.NewRecoveryRequest(Nonce{1}, 0)
	parent := testCommittee.NewChild(&Block{}, BlockContent{View: 2, RecoveryRequests: []RecoveryRequest{recovery}})
	if err := testCommittee.ValidateChild(parent, testCommittee.NewChild(parent, BlockContent{View: 2, Batches: []BatchRef{newTestBatch(identity).BatchRef}})); err != nil {
		t.Fatal(err)
	}
	for name, alter := range map[string]func(*Block){
		"earlier view":     func(b *Block) { b.View = 1 },
		"skipped sequence": func(b *Block) { b.Sequence++ },
		"other parent":     func(b *Block) { b.Parent = Hash{} },
		"wrong size":       func(b *Block) { b.TotalBytes++ },
		"too heavy":        func(b *Block) { b.Batches = []BatchRef{{Weight: MaxBlockWeight + 1}} },
		"dropped recovery": func(b *Block) { b.Recoveries = nil },
		"replayed recovery": func(b *Block) {
			*b = *testCommittee.NewChild(parent, BlockContent{View: 2, RecoveryRequests: []RecoveryRequest{recovery}})
		},
	} {
		child := testCommittee.NewChild(parent, BlockContent{View: 2})
		if alter(child); testCommittee.ValidateChild(parent, child.Seal()) == nil {
			t.Errorf("child was accepted: %s", name)
		}
	}
}

func TestLanesAcceptOnlySuccessors(t *testing.T) {
	for position, expected := range map[Position]bool{{5, 4}: true, {6, 1}: true, {5, 3}: false, {5, 5}: false, {6, 2}: false, {4, 1}: false} {
		block := &Block{Batches: []BatchRef{{LanePosition: LanePosition{Position: position}}}}
		if actual := (&Lanes{{5, 3}}).Advance(block) == nil; actual != expected {
			t.Errorf("position %v after {5 3}: accepted is %t, expected %t", position, actual, expected)
		}
	}
}

func TestEquivocationNeedsTwoConflictingSignatures(t *testing.T) {
	identity := newTestIdentities(4)[1]
	verify := func(first, second BlockID, signer MemberID) error {
		return identity.Committee.VerifyEquivocation(&Equivocation{
			Tag: TagPrepare, Signer: signer, Blocks: [2]BlockID{first, second},
			Signatures: [2]Signature{identity.NewVote(PhasePrepare, first).Signature, identity.NewVote(PhasePrepare, second).Signature},
		})
	}
	block, rival := BlockID{View: 1, Sequence: 1, Hash: Hash{1}}, BlockID{View: 1, Sequence: 1, Hash: Hash{2}}
	if err := verify(block, rival, 1); err != nil {
		t.Error(err)
	}
	if verify(block, block, 1) == nil || verify(block, BlockID{View: 2, Sequence: 1}, 1) == nil || verify(block, rival, 2) == nil {
		t.Error("evidence without a conflict, or against another replica, was accepted")
	}
}

func TestLeaderCanDeferOnlySevenOfEightCheckpoints(t *testing.T) {
	committee := NewCommittee(Hash{}, Configuration{Parameters: Parameters{CheckpointBytes: 1000, CheckpointBlocks: 1 << 20}}, nil)
	for isDeferring, expected := range map[bool]int{false: 16, true: 2} {
		block, actual := &Block{}, 0
		for range 40 {
			block = testCommittee.NewChild(block, BlockContent{View: 1, Batches: []BatchRef{{Size: 400}}})
			if block.DefersCheckpoint = isDeferring; committee.IsCheckpoint(block) {
				actual++
			}
		}
		if actual != expected {
			t.Errorf("%d checkpoints in 16,000 bytes when deferring is %t, expected %d", actual, isDeferring, expected)
		}
	}
}

var testCommittee = NewCommittee(Hash{}, Configuration{Version: MaxVersion}, nil)
