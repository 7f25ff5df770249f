package main

import (
	"os"
	"os/exec"
	"path"
	"regexp"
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

// readPackageRows returns the row of each package in the table of docs/architecture.md.
func readPackageRows(t *testing.T) map[string]int {
	t.Helper()
	content, err := os.ReadFile("../../docs/architecture.md")
	require.NoError(t, err)
	rows := map[string]int{}
	for index, row := range regexp.MustCompile("(?m)^\\| (`[^|]+) \\|").FindAllStringSubmatch(string(content), -1) {
		for name := range strings.SplitSeq(row[1], ", ") {
			rows[strings.Trim(name, "`")] = index
		}
	}
	return rows
}

func TestImportsFollowTheArchitectureTable(t *testing.T) {
	rows, isUsed := readPackageRows(t), map[string]bool{}
	findListed := func(name string) string {
		for name = strings.TrimPrefix(name, modulePrefix); name != "."; name = path.Dir(name) {
			if _, isListed := rows[name]; isListed {
				isUsed[name] = true
				break
			}
		}
		return name
	}
	for line := range strings.Lines(runGoList(t, "-f", `{{if .GoFiles}}{{.ImportPath}} {{join .Imports " "}}{{end}}`, modulePrefix+"...")) {
		names := strings.Fields(line)
		if len(names) == 0 || strings.HasSuffix(names[0], "test") {
			continue
		}
		importer := findListed(names[0])
		if importer == "." {
			t.Errorf("package %s is not in the table", names[0])
		}
		for _, name := range names[1:] {
			if !strings.HasPrefix(name, modulePrefix) {
				continue
			}
			if imported := findListed(name); imported != importer && rows[imported] <= rows[importer] {
				t.Errorf("%s imports %s, which is not in a lower row", names[0], name)
			}
		}
	}
	for name := range rows {
		if !isUsed[name] {
			t.Errorf("package %s is in the table but does not exist", name)
		}
	}
}

func TestProductLinksNoFaultInjection(t *testing.T) {
	dependencies := runGoList(t, "-deps", ".")
	for _, name := range []string{"internal/testing/byzantine", "internal/testing/chaos", "internal/testing/require", "internal/testing/simulation", "internal/storage/memoryfs"} {
		if strings.Contains(dependencies, modulePrefix+name) {
			t.Errorf("viewsync links %s", name)
		}
	}
}
