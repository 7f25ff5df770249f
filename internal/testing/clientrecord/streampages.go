package clientrecord

import (
	"context"
	"net/http"
	"net/url"
	"slices"
)

const streamPagePath = "/v1/stream/page"

// streamPage is a page of the stream of all payments.
type streamPage struct {
	*Exchange
	cursor, nextCursor string
	entries            []Entry
}

// readNextPage does nothing beside a released gateway, whose stream also has the records of refusals.
func (c *client) readNextPage(ctx context.Context) {
	if c.options.Builds.ReleasedGatewayCount > 0 {
		return
	}
	request := newRequest(http.MethodGet, streamPagePath, nil)
	request.query.Set("limit", "200")
	if c.streamCursor != "" {
		request.query.Set("cursor", c.streamCursor)
	}
	response := c.sendRequest(ctx, request, unlimitedAttempts)
	if response.status == http.StatusOK {
		c.streamCursor = response.body.Cursor
	}
}

func (o *observations) addStreamPage(exchange *Exchange, target *url.URL, response *responseBody) error {
	if exchange.Status == http.StatusOK {
		o.streamPages = append(o.streamPages, &streamPage{exchange, target.Query().Get("cursor"), response.Cursor, response.Payments})
	}
	return nil
}

// checkStreamPages requires that each page continues the history where the page that gave its cursor has ended.
func (c *checker) checkStreamPages() {
	startIndexes := map[string]int{}
	for _, page := range c.streamPages {
		start := startIndexes[page.cursor]
		end := min(start+len(page.entries), len(c.History))
		c.checkCase(slices.Equal(page.entries, c.History[start:end]), "the page differs from the entries %d to %d of the history: %v", start, end, page)
		startIndexes[page.nextCursor] = end
	}
}
