package main

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

const modulePrefix = "mirova.example/viewsync/"

func runGoList(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"list"}, arguments...)...).Output()
	require.NoError(t, err)
	return string(output)
}

// The rules are those of docs/internals/architecture.md, and cover indirect imports.
func TestImportRules(t *testing.T) {
	const testingPackages = `internal/testing/|.*test$`
	const orderingPackages = `internal/core/(ordering|consensus|mempool|pacemaker)`
	rules := []struct{ name, importers, exempt, forbidden string }{
		{"the follower never imports ordering", `internal/core/`, `internal/core/node|` + orderingPackages, orderingPackages},
		{"the library never imports payments", `application|client|replica|internal/`, `internal/(payments|gateway|tools|testing)|.*test$`, `payment|internal/(payments|gateway)`},
		{"paymentclient never imports the core or the ledger", `paymentclient`, `.*test$`, `internal/(core/|payments/ledger)`},
		{"the product never imports testing", ``, `cmd/viewsync-|` + testingPackages, testingPackages},
	}
	hasPrefix := func(name, pattern string) bool {
		return regexp.MustCompile("^" + modulePrefix + "(" + pattern + ")").MatchString(name)
	}
	packages := runGoList(t, "-f", `{{.ImportPath}} {{join .Deps " "}}`, modulePrefix+"...")
	for _, rule := range rules {
		checkedCount, forbiddenCount := 0, 0
		for line := range strings.Lines(packages) {
			names := slices.DeleteFunc(strings.Fields(line), func(name string) bool { return !strings.HasPrefix(name, modulePrefix) })
			if hasPrefix(names[0], rule.forbidden) {
				forbiddenCount++
			}
			if !hasPrefix(names[0], rule.importers) || hasPrefix(names[0], rule.exempt) {
				continue
			}
			checkedCount++
			for _, imported := range names[1:] {
				if hasPrefix(imported, rule.forbidden) {
					t.Errorf("%s, but %s imports %s", rule.name, names[0], imported)
				}
			}
		}
		if checkedCount == 0 || forbiddenCount == 0 {
			t.Errorf("%s: the rule matches %d importers and %d forbidden packages", rule.name, checkedCount, forbiddenCount)
		}
	}
}
