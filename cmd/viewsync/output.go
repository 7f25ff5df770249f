package main

import (
	"io"
	"text/tabwriter"

	"golang.org/x/term"
)

func isTerminal(stream any) bool {
	file, isFile := stream.(interface{ Fd() uintptr })
	return isFile && term.IsTerminal(int(file.Fd()))
}

func newTableWriter(output io.Writer) *tabwriter.Writer {
	const columnPadding = 2
	return tabwriter.NewWriter(output, 0, 0, columnPadding, ' ', 0)
}
