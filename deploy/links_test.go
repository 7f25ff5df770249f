package deploy

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

var documentationRoot = flag.String("documentation", "..", "a checkout or an unpacked release archive")

var (
	linkPattern        = regexp.MustCompile(`\]\(([^)#\s]*)(?:#([^)\s]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func hasHeading(content []byte, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllSubmatch(content, -1), func(heading [][]byte) bool {
		return strings.ReplaceAll(strings.ToLower(punctuationPattern.ReplaceAllString(string(heading[1]), "")), " ", "-") == anchor
	})
}

func TestLinksResolve(t *testing.T) {
	var pages []string
	for _, directory := range []string{".", "docs", "docs/*", "examples", "journal", "journal/bugs"} {
		paths, err := filepath.Glob(filepath.Join(*documentationRoot, directory, "*.md"))
		if err != nil || len(paths) == 0 {
			t.Fatalf("found no page in %s: %v", directory, err)
		}
		pages = append(pages, paths...)
	}
	for _, page := range pages {
		content, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, link := range linkPattern.FindAllStringSubmatch(string(content), -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			target := filepath.Join(filepath.Dir(page), cmp.Or(link[1], filepath.Base(page)))
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if linked, _ := os.ReadFile(target); link[2] != "" && !hasHeading(linked, link[2]) {
				t.Errorf("%s: %s has no heading %q", page, target, link[2])
			}
		}
	}
}
