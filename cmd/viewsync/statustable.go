package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func (r *statusReport) writeTable(output io.Writer) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "ID\tNAME\tSOURCE\tSTATE\tVOTING\tVIEW\tCOMMITTED\tEXECUTED\tLAG\tCONDITION")
	for _, row := range r.rows {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", row.ID, row.Name, row.Source, row.formatPosition(), r.formatCondition(&row))
	}
	fmt.Fprintln(table)
	if r.err != nil {
		fmt.Fprintln(table, r.err)
	} else {
		r.writeSummary(table)
	}
	return table.Flush()
}

// formatPosition returns the columns STATE to LAG.
func (r *statusRow) formatPosition() string {
	if r.Source == sourceNone {
		return "-\t-\t-\t-\t-\t-"
	}
	state, voting := "-", "no"
	if r.Source == sourceDirect {
		state = r.State
	}
	if r.Voting {
		voting = "yes"
	}
	return fmt.Sprintf("%s\t%s\t%d\t%d\t%d\t%d", state, voting, r.View, r.LastCommitted, r.LastExecuted, r.LagBlocks)
}

func (r *statusReport) formatCondition(row *statusRow) string {
	notes := []string{strings.ReplaceAll(row.Condition, "_", " ")}
	if r.observer != nil && r.observer.View > 0 && row.ID == r.observer.Leader {
		notes = append(notes, "leader")
	}
	if row.Equivocated {
		notes = append(notes, "EQUIVOCATED")
	}
	if row.Status != nil {
		notes = append(notes, listProgressNotes(row.Status)...)
	}
	return strings.Join(notes, ", ")
}

func listProgressNotes(status *localcluster.Status) []string {
	var notes []string
	if status.Reason != "" {
		notes = append(notes, status.Reason)
	}
	for _, problem := range status.Problems {
		notes = append(notes, problem.Name)
	}
	if transfer := status.Transfer; transfer != nil {
		notes = append(notes, fmt.Sprintf("snapshot %d: %.1f of %.1f MB fetched",
			transfer.Sequence, float64(transfer.FetchedBytes)/1e6, float64(transfer.TotalBytes)/1e6))
	}
	if sync := status.Sync; status.State != admin.StateActive && sync.RemainingBytes > 0 && sync.SecondsLeft != nil {
		notes = append(notes, fmt.Sprintf("%.1f MB/s, about %.1f s left", float64(sync.BytesPerSecond)/1e6, *sync.SecondsLeft))
	}
	if !status.HistoryComplete {
		notes = append(notes, "history incomplete")
	}
	return notes
}

func (r *statusReport) writeVersions(output io.Writer) {
	if r.observer.ProtocolVersion > 0 {
		fmt.Fprintf(output, "Epoch %d, protocol version %d.\n", r.observer.Epoch, r.observer.ProtocolVersion)
	}
	idsByBuild := map[string][]string{}
	for _, row := range r.rows {
		if s := row.Software; s != nil {
			build := fmt.Sprintf("%s (wire versions %d to %d, protocol versions up to %d)", s.Build, s.MinWireVersion, s.MaxWireVersion, s.MaxProtocolVersion)
			idsByBuild[build] = append(idsByBuild[build], strconv.Itoa(row.ID))
		}
	}
	for _, build := range slices.Sorted(maps.Keys(idsByBuild)) {
		fmt.Fprintf(output, "Build %s: replicas %s.\n", build, strings.Join(idsByBuild[build], ", "))
	}
}

func (r *statusReport) writeSummary(output io.Writer) {
	if slices.ContainsFunc(r.rows, func(row statusRow) bool { return row.Source == sourceClaim }) {
		fmt.Fprintf(output, "A claim is what that peer last told replica %d about itself. It is not verified.\n", r.observer.ID)
	}
	r.writeVersions(output)
	for _, row := range r.rows {
		if row.Status != nil {
			for _, problem := range row.Problems {
				fmt.Fprintf(output, "Replica %d has the %s problem %s: %s.\n", row.ID, problem.Severity, problem.Name, problem.Cause)
			}
		}
	}
	writeQuorum(output, r.observer)
	if history := r.observer.History; history.LastSequence > 0 {
		fmt.Fprintf(output, "Fewest copies of unarchived history: %d claimed, %d assured, of blocks %d to %d.\n",
			history.ClaimedCopies, history.AssuredCopies, history.FirstSequence, history.LastSequence)
	}
	if archived := r.observer.History.Archived; archived.LastSequence > 0 {
		fmt.Fprintf(output, "Fewest copies of archived history: %d claimed, of blocks %d to %d.\n", archived.ClaimedCopies, archived.FirstSequence, archived.LastSequence)
	}
	fmt.Fprintf(output, "Safe to restart %s: %s.\n", r.formatSubject(), formatSafety(r.checkRestart()))
	fmt.Fprintf(output, "Safe to replace the disk of %s: %s.\n", r.formatSubject(), formatSafety(r.checkDiskReplacement()))
}

// formatSubject names the replica to which the safety checks apply.
func (r *statusReport) formatSubject() string {
	if r.isSingleReplica {
		return fmt.Sprintf("replica %d", r.observer.ID)
	}
	return "any one replica"
}

func writeQuorum(output io.Writer, status *localcluster.Status) {
	count, adjective := (*admin.Status)(status).CountTowardsQuorum()
	fmt.Fprintf(output, "%s%s: %d of %d. Quorum: %d. ", strings.ToUpper(adjective[:1]), adjective[1:], count, status.VoterCount, status.Quorum)
	switch {
	case status.QuorumMargin >= 0:
		fmt.Fprintf(output, "Further failures tolerated: %d.", status.QuorumMargin)
	case status.Settlement == admin.SettlementHalted:
		fmt.Fprintf(output, "NO QUORUM: %d missing.", status.Quorum-count)
	default:
		fmt.Fprintf(output, "Replica %d lacks %d for a quorum; check its links.", status.ID, status.Quorum-count)
	}
	fmt.Fprintf(output, " Settlement: %s.\n", status.Settlement)
}

func formatSafety(cause error) string {
	if cause != nil {
		return fmt.Sprint("no, ", cause)
	}
	return "yes"
}
