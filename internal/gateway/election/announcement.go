package election

import (
	"fmt"
	"strings"

	"mirova.example/viewsync/internal/gateway/dispatch"
)

// The text of an announcement is the payer's URL, floorSeparator and the floor. A gateway of v0.4.0 announces only its
// URL, and appends ProbePath to the text that it reads. The floor is a fragment, so that gateway still reaches ProbePath.
const (
	floorSeparator = ProbePath + "#"
	floorFormat    = "%d.%d"
)

// announcement is what a claim tells the member's other gateways. The zero value stands for an unreadable claim.
type announcement struct {
	url string
	// credential authenticates the requests to the claim's term, and their responses.
	credential string
	// recordsRefusals is false for a gateway of v0.4.0, which has no floor and serves no forwarded HTTP request.
	recordsRefusals bool
	floor           dispatch.Floor
}

func formatAnnouncement(url string, floor dispatch.Floor) string {
	return url + floorSeparator + fmt.Sprintf(floorFormat, floor.Sequence, floor.Cutoff)
}

func parseAnnouncement(text string) (parsed announcement, err error) {
	var floorText string
	parsed.url, floorText, parsed.recordsRefusals = strings.Cut(text, floorSeparator)
	if !parsed.recordsRefusals {
		return parsed, nil
	}
	if _, err := fmt.Sscanf(floorText, floorFormat, &parsed.floor.Sequence, &parsed.floor.Cutoff); err != nil {
		return announcement{}, fmt.Errorf("the floor of the announcement is %q: %w", floorText, err)
	}
	return parsed, nil
}

// sealAnnouncement encrypts text, because all members can read a claim. No two results are equal.
func (p *peerSecrets) sealAnnouncement(text string) []byte {
	aead, _ := p.deriveKeys()
	return aead.Seal(nil, nil, []byte(text), nil)
}

func (p *peerSecrets) openAnnouncement(sealed []byte) (announcement, error) {
	aead, _ := p.deriveKeys()
	text, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return announcement{}, err
	}
	opened, err := parseAnnouncement(string(text))
	opened.credential = p.authenticate(sealed)
	return opened, err
}
