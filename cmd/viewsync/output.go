package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/term"

	"mirova.example/viewsync/internal/protocol"
)

func isTerminal(stream any) bool {
	file, isFile := stream.(interface{ Fd() uintptr })
	return isFile && term.IsTerminal(int(file.Fd()))
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	const columnPadding = 2
	return tabwriter.NewWriter(output, 0, 0, columnPadding, ' ', 0)
}

func printIndentedJSON(output io.Writer, value any) error {
	return json.MarshalEncode(jsontext.NewEncoder(output, jsontext.WithIndent("  ")), value)
}

// printEpochWarning is for a document whose signers are of an epoch before latestEpoch.
func printEpochWarning(output io.Writer, documentName string, epoch, latestEpoch protocol.Epoch) {
	fmt.Fprintf(output, "The %s is of epoch %d. Epoch %d has begun, in which its signers still have their keys.\n", documentName, epoch, latestEpoch)
}
