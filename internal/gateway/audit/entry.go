package audit

import (
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// Action says what an Entry records. docs/operating/tokens.md lists the values.
type Action string

// The actions of a token.
const (
	// ActionTransfer covers payments, returns, fundings and defundings.
	ActionTransfer             Action = "transfer"
	ActionCancel               Action = "cancel"
	ActionAccept               Action = "accept"
	ActionReject               Action = "reject"
	ActionOpenAccount          Action = "open_account"
	ActionSetAccountStatus     Action = "set_account_status"
	ActionSetAcceptance        Action = "set_acceptance"
	ActionSetSettlementAccount Action = "set_settlement_account"
	// ActionRefuseRequest stands for a response with status 401 or 403.
	ActionRefuseRequest Action = "refuse_request"
	// ActionRefuseTransfer stands for a transfer that exceeds the limits of its token.
	ActionRefuseTransfer Action = "refuse_transfer"
)

// The actions of the gateway itself.
const (
	// ActionClaim precedes each claim of the paying session.
	ActionClaim          Action = "claim"
	actionStart          Action = "start"
	actionIncompleteLine Action = "incomplete_line"
	actionResume         Action = "resume"
	actionOmitRefusals   Action = "omit_refusals"
)

// Entry is one line of the log. No field may hold a secret or a private detail of a payment.
type Entry struct {
	TokenName string
	Action    Action
	// Subjects identify what the action applies to, such as payment IDs.
	Subjects []string
	// Value is what the action sets, or the cause of a refusal. It may be empty.
	Value string
	// omittedCount is set in actionOmitRefusals.
	omittedCount int64
}

// encodeEntries returns a line with the current time for each of entries.
func encodeEntries(entries []Entry) []byte {
	const typicalLineSize = 128
	size := 0
	for index := range entries {
		size += typicalLineSize
		for _, subject := range entries[index].Subjects {
			size += len(subject) + len(`"",`)
		}
	}
	lines := make([]byte, 0, size)
	timeText := time.Now().UTC().Format(timeLayout)
	for index := range entries {
		lines = entries[index].appendLine(lines, timeText)
	}
	return lines
}

func (e *Entry) appendLine(line []byte, timeText string) []byte {
	line = appendText(line, `{"time":`, timeText)
	line = appendText(line, `,"token":`, e.TokenName)
	line = appendText(line, `,"action":`, string(e.Action))
	prefix := `,"subjects":[`
	for _, subject := range e.Subjects {
		line = appendText(line, prefix, subject)
		prefix = ","
	}
	if len(e.Subjects) > 0 {
		line = append(line, ']')
	}
	if e.Value != "" {
		line = appendText(line, `,"value":`, e.Value)
	}
	if e.omittedCount > 0 {
		line = strconv.AppendInt(append(line, `,"count":`...), e.omittedCount, 10)
	}
	return append(line, "}\n"...)
}

func appendText(line []byte, prefix, text string) []byte {
	line, _ = jsontext.AppendQuote(append(line, prefix...), text) // It replaces invalid UTF-8.
	return line
}
