// Package release names builds by their release number.
package release

import (
	"regexp"
	"runtime/debug"
	"strings"
	"sync"
)

// next is the release to which an untagged commit leads.
const next = "v0.6.0"

// pseudoVersionSuffix matches the commit's time and hash in the module version that "go build" gives an untagged commit.
var pseudoVersionSuffix = regexp.MustCompile(`\d{14}-[0-9a-f]{12}(\+dirty)?$`)

// GetOwnName returns the name of this build.
var GetOwnName = sync.OnceValue(func() string {
	build, found := debug.ReadBuildInfo()
	if !found {
		return formatName("")
	}
	if build.Main.Path != "mirova.example/viewsync" {
		return build.Main.Version // A program that uses the library has its own versions.
	}
	return formatName(build.Main.Version)
})

// formatName returns the tag of a tagged build, and otherwise a semantic version that sorts before next.
func formatName(moduleVersion string) string {
	if commit := pseudoVersionSuffix.FindString(moduleVersion); commit != "" {
		return next + "-dev." + commit
	}
	if !strings.HasPrefix(moduleVersion, "v") {
		return next + "-dev"
	}
	return moduleVersion
}

// NormalizeName returns the name of a peer's build. Releases v0.4.0 and v0.5.0 were built without a tag, and report their commits.
func NormalizeName(reported string) string {
	switch reported {
	case "v0.0.0-20270109114236-36bc78e16105":
		return "v0.4.0"
	case "v0.5.0-dev.20270110051618-2b459886fbed":
		return "v0.5.0"
	}
	return reported
}
