package main

import (
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestGenesisFileOfFormat1KeepsTheCaseOfAnIBANWithoutSpaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "accounts.csv")
	require.NoError(t, os.WriteFile(path, []byte("account,member,balance\nFR1420041010050500013m02606,0,1\nde89 3704 0044 0532 0130 00,1,1\n"), 0o600))
	for formatVersion, expected := range map[int]string{1: "FR1420041010050500013m02606", 2: "FR1420041010050500013M02606"} {
		var accounts openingAccounts
		require.NoError(t, accounts.readFile(t.Context(), path, 4, formatVersion))
		requireContains(t, string(accounts.genesisFile), expected, "DE89370400440532013000")
	}
}
