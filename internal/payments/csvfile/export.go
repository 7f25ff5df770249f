package csvfile

import (
	"bufio"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/paymentfile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// The columns that an export has after those of a payment.
const (
	senderColumn = paymentColumnCount + iota
	sequenceColumn
	indexColumn
	checksumColumn
	envelopeColumn
)

// exportColumns differs from paymentColumns in that creditor_member is a part of the outcome.
var exportColumns = slices.Concat(
	paymentColumns[:creditorMemberColumn], []column{{name: "expected_creditor_member"}}, paymentColumns[creditorMemberColumn+1:],
	[]column{{name: "member"}, {name: "sequence"}, {name: "index"}, {name: "checksum"}, {name: "envelope", isOptional: true}},
	[]column{
		{name: "status", isOptional: true}, {name: "reason", isOptional: true}, {name: "time", isOptional: true},
		{name: "debtor_member", isOptional: true}, {name: "creditor_member", isOptional: true},
	},
)

// checksumPrefix holds the version of a checksum, and keeps a spreadsheet from reading it as a number.
const checksumPrefix = "v1-"

// ComputeExportChecksum returns the checksum of the row of an export with transfer, whose ID the cluster has
// recorded for member at position. It detects mistakes, not forgery.
func ComputeExportChecksum(clusterID protocol.Hash, member int, position api.Position, transfer *payment.Transfer) string {
	expectedMember := payment.NoMember
	if transfer.HasCreditorMember {
		expectedMember = transfer.CreditorMember
	}
	content := append(make([]byte, 0, 512), clusterID[:]...)
	for _, number := range [...]int64{
		int64(member), int64(position.Sequence), int64(position.Index), transfer.Amount, int64(transfer.Date), int64(expectedMember), int64(transfer.Purpose),
	} {
		content = binary.AppendVarint(content, number)
	}
	for _, text := range [...]string{
		transfer.ID, transfer.Debtor, transfer.Creditor, transfer.Reference, transfer.UETR, transfer.EndToEndID, transfer.InstructionID, transfer.TransactionID,
	} {
		content = protocol.AppendItem(content, []byte(text))
	}
	// A row without the fields of protocol version 5 keeps the checksum of release v0.4.0.
	if transfer.ExpiresAt != 0 {
		content = binary.AppendVarint(content, int64(transfer.ExpiresAt))
	}
	if transfer.RequiresAcceptance {
		content = append(content, 1)
	}
	if transfer.Details != (payment.Details{}) {
		for _, text := range transfer.ListFields() {
			content = protocol.AppendItem(content, []byte(*text))
		}
	}
	return checksumPrefix + strconv.FormatUint(xxhash.Sum64(content), 16)
}

// readExport accepts only rows that cannot move money: unchanged ones whose ID this cluster has recorded for this member.
func readExport(reader *bufio.Reader, h header, options paymentfile.Options, visit func(paymentfile.Payment) error) error {
	if h.mapColumns(exportColumns, nil); len(h.missing) > 0 {
		return paymentfile.NewError(h.line, "", "the file is an export without the columns %s, so its rows could pay again; export it with this version", strings.Join(h.missing, ", "))
	}
	// The spaces around an ID are a part of it.
	h.keepsSpaces = true
	dates := paymentfile.DateParser{GetToday: options.GetToday}
	return readRows(reader, h, exportColumns, options, func(r row) error {
		if sender, err := paymentfile.ParseMemberNumber(r.values[senderColumn]); err != nil || sender != options.Member {
			return paymentfile.NewError(r.line, "member", "is %.40q, but member %d submits the export; keep only its own rows", r.values[senderColumn], options.Member)
		}
		if r.values[checksumColumn] == "" {
			return paymentfile.NewError(r.line, "checksum", "is empty, because the row did not use up its ID and could pay now; delete the row")
		}
		exported := paymentfile.Payment{Line: r.line, IsSealed: r.values[envelopeColumn] != ""}
		var err error
		if exported.Transfer, err = r.parseTransfer(options, &dates); err != nil {
			return err
		}
		exported.ExportedPosition, err = api.ParsePosition(r.values[sequenceColumn] + "-" + r.values[indexColumn])
		if err != nil || r.values[checksumColumn] != ComputeExportChecksum(options.ClusterID, options.Member, exported.ExportedPosition, &exported.Transfer) {
			return paymentfile.NewError(r.line, "checksum", "does not match: the row was changed, or is from another cluster; put a new payment in a file without the columns of an export")
		}
		return visit(exported)
	})
}
