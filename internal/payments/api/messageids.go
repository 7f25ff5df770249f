package api

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

const (
	// MessageIDsHeader names the ISO 20022 message of each payment of a batch. Its value has an element COUNT:MSGID for each run of
	// payments, with commas between them, and each MsgId is escaped like a query parameter. A gateway of v0.5.0 ignores it.
	MessageIDsHeader = "Viewsync-Message-Ids"
	// MaxMessageIDsSize is the size of MessageIDsHeader from which a batch should end. A request's headers may have 8 KiB in all.
	MaxMessageIDsSize = 2 << 10
)

// FormatMessageRun returns an element of MessageIDsHeader. A messageID that is too long for that counts as none.
func FormatMessageRun(paymentCount int, messageID string) string {
	escaped := url.QueryEscape(messageID)
	if len(escaped) > MaxMessageIDsSize {
		escaped = ""
	}
	return strconv.Itoa(paymentCount) + ":" + escaped
}

// SetMessageIDs gives each request of the batch MessageIDsHeader. messageIDs has an element for each payment, which may be empty.
func (b EncodedBatch) SetMessageIDs(messageIDs []string) {
	var runs []string
	first := 0
	for index, messageID := range messageIDs {
		if index+1 == len(messageIDs) || messageIDs[index+1] != messageID {
			runs = append(runs, FormatMessageRun(index+1-first, messageID))
			first = index + 1
		}
	}
	b.header.Set(MessageIDsHeader, strings.Join(runs, ","))
}

// ParseMessageIDs returns the MsgId of each of paymentCount payments from the value of MessageIDsHeader, or nil if that is empty.
func ParseMessageIDs(header string, paymentCount int) (messageIDs []string, _ error) {
	if header == "" {
		return nil, nil
	}
	for run := range strings.SplitSeq(header, ",") {
		countText, escaped, hasColon := strings.Cut(run, ":")
		count, countError := strconv.Atoi(countText)
		messageID, escapeError := url.QueryUnescape(escaped)
		if !hasColon || countError != nil || escapeError != nil || count < 1 || count > paymentCount-len(messageIDs) {
			return nil, fmt.Errorf("header %s has %.50q, expected COUNT:MSGID for at most %d payments", MessageIDsHeader, run, paymentCount-len(messageIDs))
		}
		for range count {
			messageIDs = append(messageIDs, messageID)
		}
	}
	if len(messageIDs) != paymentCount {
		return nil, fmt.Errorf("header %s covers %d payments, expected %d", MessageIDsHeader, len(messageIDs), paymentCount)
	}
	return messageIDs, nil
}
