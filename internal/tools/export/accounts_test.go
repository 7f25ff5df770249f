package export

import (
	"bytes"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/payments/csvfile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestExportedAccountsAreReadUnchanged(t *testing.T) {
	var expected, actual []payment.Account
	for index, id := range []string{"a", "Total", "a  ", " a", " ", "\u00a0a", "\ufeffa", "1.2E+11", "'1.2E+11", "'a", "=a", "-1", `a,";=b`} {
		expected = append(expected, payment.Account{ID: id, Balance: 1, Status: payment.AccountStatus(index % 4)})
	}
	var file bytes.Buffer
	require.NoError(t, writeHeader(&file, accountColumns))
	for record := range EncodeAccounts(slices.Values(expected)) {
		row, err := formatAccounts([][]byte{record}, []string{"Bank"})
		require.NoError(t, err)
		file.Write(row)
	}
	readFile := func() error {
		return csvfile.ReadAccounts(t.Context(), bytes.NewReader(file.Bytes()), csvfile.AccountOptions{}, func(accounts []payment.Account) (int, error) {
			actual = append(actual, accounts...)
			return len(accounts), nil
		})
	}
	if require.NoError(t, readFile()); !slices.Equal(actual, expected) {
		t.Errorf("read %+v, expected %+v", actual, expected)
	}
	file.WriteString("1.3E+11,0,1,Bank,open\n")
	require.ErrorContains(t, readFile(), "was rounded by a spreadsheet")
}
