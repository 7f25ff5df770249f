package pacemaker_test

import (
	"testing"

	"mirova.example/viewsync/internal/testing/nodescript"
)

func TestScripts(t *testing.T) { nodescript.RunAll(t) }
