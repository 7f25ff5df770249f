package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
)

func TestTwoBanksExample(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	c := startGovernedCluster(t, 0)
	arguments := []string{filepath.Join(examplesPath, "python/two_banks.py")}
	for member := range 2 {
		arguments = append(arguments, "http://"+c.Config.Replicas[member].GatewayAddress, c.getPath(member, config.GatewayTokenFileName))
	}
	requireContains(t, runProgram(t, "python3", arguments...),
		"payer: to GB29NWBK60161331926819: ACSC\n", "payee: from Erika Mustermann to GB29NWBK60161331926819: ACSC\n",
		"payer: to GB02NWBK60161331926820: RJCT AC04\n", "payee: from Erika Mustermann to GB02NWBK60161331926820: RJCT AC04\n",
		"payer: to GB72NWBK60161331926821: RJCT AB06\n", "payee: from Erika Mustermann to GB72NWBK60161331926821: no decision\n")
	requireContains(t, c.runCommand(1, "position"), `"net_position": "12.50"`, `"incoming_reserved": "0.00"`)
}
