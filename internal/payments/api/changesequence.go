package api

import (
	"context"
	"net/http"
	"strconv"
)

// IssuedSequence is the part of a 202 that answers a change whose StatusSequenceHeader is 0.
type IssuedSequence struct {
	StatusSequence uint64 `json:"status_sequence"`
}

// sendSequenced sends one attempt of a change with the StatusSequenceHeader of all its attempts, which is in sequence.
// While that is 0, it first asks the gateway for one.
func (c *Client) sendSequenced(ctx context.Context, request *Request, sequence *uint64, body []byte) (response, error) {
	sendChange := func() (response, error) {
		return c.sendFenced(ctx, request, http.Header{StatusSequenceHeader: {strconv.FormatUint(*sequence, 10)}}, body)
	}
	if *sequence == 0 {
		received, err := sendChange()
		// A gateway of v0.5.0 ignores the header of a setting, and has made the change.
		if err != nil || request.isSetting && received.status == http.StatusOK {
			return received, err
		}
		var issued IssuedSequence
		if err := received.decodeResult(&Request{Result: &issued}); err != nil {
			return response{}, err
		}
		if issued.StatusSequence == 0 {
			return response{}, received.newInvalidError("it has no status_sequence")
		}
		*sequence = issued.StatusSequence
	}
	return sendChange()
}

// sendSetting is sendSequenced for a setting. All settings of a member share one order, so a concurrent change of any other
// may supersede it. It then begins again, which no copy can do after the call has returned.
func (c *Client) sendSetting(ctx context.Context, request *Request, body []byte) (response, error) {
	for {
		received, err := c.sendSequenced(ctx, request, &request.settingSequence, body)
		if !HasCode(err, CodeStatusSuperseded) {
			return received, err
		}
		request.settingSequence = 0
	}
}
