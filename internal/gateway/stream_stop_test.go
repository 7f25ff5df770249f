package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

// M3999
func TestStreamNamesTheStopOfItsGateway(t *testing.T) {
	gateway := newScriptedCluster(t).startPayer()
	response := gateway.sendRequest(http.MethodGet, "/v1/stream?follow=true", nil)
	defer response.Body.Close()
	gateway.stop()
	events, _ := io.ReadAll(response.Body) // The stop truncates the response.
	if strings.Contains(string(events), "context canceled") {
		t.Errorf("the stream ends with %s, expected an error that names the stop", events)
	}
}
