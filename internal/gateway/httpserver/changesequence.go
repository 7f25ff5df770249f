package httpserver

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"

	"mirova.example/viewsync/internal/gateway/audit"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// changeSequence is the api.StatusSequenceHeader of a request that changes the status of an account or a setting of the member.
// The ledger applies no change after one with a higher sequence, so a late copy cannot undo a later change.
type changeSequence struct {
	value     uint64
	isPresent bool
}

func parseChangeSequence(request *http.Request) (changeSequence, error) {
	text := request.Header.Get(api.StatusSequenceHeader)
	if text == "" {
		return changeSequence{}, nil
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return changeSequence{}, newInvalidError(fmt.Errorf("header %s is %.40q, expected a block number", api.StatusSequenceHeader, text))
	}
	return changeSequence{value: value, isPresent: true}, nil
}

// isRequested reports whether the request changes nothing, and only asks for a sequence.
func (c changeSequence) isRequested() bool { return c.isPresent && c.value == 0 }

// resolveSequence returns the sequence for the ledger. head is the block of a read that was ordered for this request.
func (c changeSequence) resolveSequence(head uint64) (uint64, error) {
	if c.value > head {
		return 0, newInvalidError(fmt.Errorf("header %s is %d, expected at most %d", api.StatusSequenceHeader, c.value, head))
	}
	return cmp.Or(c.value, head), nil
}

// settingChange is a valid request that changes the member's acceptance mode or one of its settlement accounts.
type settingChange struct {
	// instruction is the setting of payment.AppendSequencedSetting.
	instruction []byte
	// action, value and subjects are those of its audit line.
	action   audit.Action
	value    string
	subjects []string
	// writeOutcome responds to the result of instruction.
	writeOutcome func(payment.Result, api.Position) error
}

var errSettingSuperseded = newError(http.StatusConflict, api.CodeStatusSuperseded,
	"a setting of the member that began later has executed; if this change is still intended, begin it again with "+api.StatusSequenceHeader+": 0")

// changeSetting serves the request of change.
func (s *Server) changeSetting(ctx context.Context, writer http.ResponseWriter, request *http.Request, change *settingChange) error {
	stated, err := parseChangeSequence(request)
	if err != nil {
		return err
	}
	_, position, err := s.Acceptance.ReadPosition(ctx)
	if err != nil {
		return convertChangeError(err)
	}
	sequence, err := stated.resolveSequence(uint64(position.Sequence))
	if err != nil {
		return err
	}
	if stated.isRequested() {
		writeBody(writer, http.StatusAccepted, &api.IssuedSequence{StatusSequence: sequence})
		return nil
	}
	if err := s.auditChange(ctx, change.action, change.value, change.subjects...); err != nil {
		return err
	}
	for {
		result, position, err := s.Acceptance.OrderInstruction(ctx, payment.AppendSequencedSetting(nil, sequence, change.instruction))
		switch {
		case err != nil:
			return convertChangeError(err)
		case result.Reason != payment.ReasonExpired:
			return change.writeOutcome(result, position)
		case stated.isPresent:
			return errSettingSuperseded
		}
		// A concurrent request has overtaken this one, whose caller keeps no sequence.
		sequence = uint64(position.Sequence)
	}
}
