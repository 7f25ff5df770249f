package storage_test

import (
	"testing"

	"mirova.example/viewsync/internal/testing/fixture"
)

func TestMain(m *testing.M) { fixture.RunWithFewerCollections(m) }
