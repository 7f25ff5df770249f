//go:build !linux

package recordstore

import "os"

func disableReadahead(*os.File) {}

func evictPagesFrom(*os.File, int64) {}
