//go:build !linux

package recordstore

import "os"

func disableReadahead(*os.File) {}

func evictPages(*os.File, int64, int64) {}
