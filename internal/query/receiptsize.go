package query

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/protocol"
)

// DecodeReceipt decodes a receipt, or a document that embeds one, without verifying it. It refuses unknown and
// repeated names, which could show another program something that the signatures do not cover.
//
// It refuses more than maxReceiptSize bytes. The number of epochs has no bound, so deltas of epoch proofs that lead on
// from genesis do not count. If genesis is nil, every byte counts.
func DecodeReceipt(input io.Reader, genesis *protocol.Committee, document any) error {
	limiter := &receiptLimiter{input: io.LimitedReader{R: input, N: maxReceiptSize + 1}, committee: genesis}
	err := json.UnmarshalRead(&limiter.input, document, json.RejectUnknownMembers(true), json.WithUnmarshalers(json.UnmarshalFromFunc(limiter.decodeString)))
	if limiter.input.N == 0 {
		err = errors.New("the input is larger")
	}
	if err != nil {
		return fmt.Errorf("not a receipt of at most %d MiB: %w", maxReceiptSize>>20, err)
	}
	return nil
}

// receiptLimiter raises the limit of input by the size of each valid delta that is decoded.
type receiptLimiter struct {
	input io.LimitedReader
	// committee signs the next proof. It is nil after the first element of epoch_proofs that is no valid delta.
	committee     *protocol.Committee
	previousProof []byte
}

// decodeString returns errors.ErrUnsupported, which selects the default decoding, for all but the strings in epoch_proofs.
func (l *receiptLimiter) decodeString(decoder *jsontext.Decoder, text *string) error {
	if l.committee == nil || decoder.PeekKind() != '"' || !strings.HasPrefix(string(decoder.StackPointer())+"/", "/epoch_proofs/") {
		return errors.ErrUnsupported
	}
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	*text = token.String()
	proof, encoded, err := decodeProof(deltaReceiptVersion, *text, l.previousProof)
	if err != nil || l.committee.VerifyEpochProof(proof) != nil {
		l.committee = nil
		return nil //nolint:nilerr // Receipt.Verify reports an invalid proof.
	}
	l.committee, l.previousProof = l.committee.GetNext(proof.Last), encoded
	// Empty parts can pad a delta, so at most the hexadecimal size of its proof is exempt.
	l.input.N += int64(min(len(*text), 2*len(encoded)))
	return nil
}
