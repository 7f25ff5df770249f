package api

import (
	"context"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"
)

// StatusChange is the body for all attempts of one status change. Client.Call takes a pointer, and is not safe for
// concurrent calls with the same one.
type StatusChange struct {
	AccountStatusRequest
	// sequence is 0 until a gateway has issued one.
	sequence uint64
}

func (c *Client) sendStatusChange(ctx context.Context, path string, change *StatusChange, body []byte) ([]byte, error) {
	for {
		answer, err := c.fetchAnswer(ctx, http.MethodPut, path, http.Header{StatusSequenceHeader: {strconv.FormatUint(change.sequence, 10)}}, body)
		if err != nil || change.sequence != 0 {
			return answer, err
		}
		// A gateway of an earlier build has ignored the header, and changed the status.
		var account Account
		if err := json.Unmarshal(answer, &account); err != nil || account.StatusSequence == 0 {
			return answer, err
		}
		change.sequence = account.StatusSequence
	}
}
