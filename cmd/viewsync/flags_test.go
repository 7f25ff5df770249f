package main

import (
	"path/filepath"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/config"
)

const fileAccounts = "account,member,balance\nA,0,1\nB,1,1\n"

func initializeFromFile(t *testing.T) (directory string) {
	directory = filepath.Join(t.TempDir(), "cluster")
	requireSuccess(t, "init", "--dir", directory, "--accounts", writeTemporaryFile(t, fileAccounts), "--base-port", strconv.Itoa(reserveBasePort(t, 4)))
	return directory
}

func TestFlagsWithoutEffectAreRefused(t *testing.T) {
	t.Parallel()
	directory := initializeFromFile(t)
	replica, otherAccounts := config.GetReplicaPath(directory, 0), writeTemporaryFile(t, fileAccounts+"C,2,1\n")
	for expected, arguments := range map[string][]string{
		"--from-sequence has no effect": {"export", "accounts", "--dir", replica, "--from-sequence", "5"},
		"--timeout has no effect":       {"export", "payments", "--dir", replica, "--offline", "--timeout", "1s"},
		"--queue-size has no effect":    {"bench", "--dir", directory, "--gateways", "--queue-size", "1000000"},
		"--window-size has no effect":   {"bench", "--dir", directory, "--gateways", "--window-size", "1000000"},
		"applies only to CSV":           {"submit", "--dir", replica, "--decimal-separator", ",", filepath.Join(examplesPath, "pacs008.xml")},
		"--currency EUR, not USD":       {"local", "--dir", directory, "--replicas", "4", "--currency", "USD"},
		"--base-port":                   {"local", "--dir", directory, "--base-port", "1"},
		"other opening accounts":        {"local", "--dir", directory, "--accounts", otherAccounts},
	} {
		requireFailure(t, expected, arguments...)
	}
}

func TestBenchRefusesAccountsFromAFile(t *testing.T) {
	t.Parallel()
	directory := initializeFromFile(t)
	requireFailure(t, "--move-real-money", "bench", "--dir", directory, "--open-timeout", "1s")
	requireFailure(t, "--move-real-money", "bench", "--dir", config.GetReplicaPath(directory, 1), "--gateways", "--open-timeout", "1s")
}
