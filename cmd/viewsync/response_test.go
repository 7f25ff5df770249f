package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
)

func TestNoCommandSucceedsOnTheNoticeOfAProxy(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	requireSuccess(t, "init", "--dir", root, "--replicas", "4", "--account-count", "4")
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprint(writer, `{"message": "down for maintenance"}`)
	}))
	t.Cleanup(proxy.Close)
	path := writeTemporaryFile(t, formatPaymentFile("p"))
	for _, line := range []string{
		"accounts block a", "accounts open a", "accounts show a", "accounts load " + writeTemporaryFile(t, "account\na\n"),
		"day current", "day get 2027-01-08", "receipt get p", "receipt get --position 5-0",
		"liquidity fund --id p a 1.00", "return --id r --original-id p 1.00", "submit " + path,
	} {
		arguments := append(strings.Fields(line), "--dir", config.GetReplicaPath(root, 0), "--gateway", proxy.URL, "--timeout", "1s")
		t.Run(arguments[0], func(t *testing.T) {
			t.Parallel()
			requireFailure(t, "is not a gateway's response", arguments...)
		})
	}
}
