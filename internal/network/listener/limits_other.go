//go:build !unix

package listener

import "math"

func getOpenFileLimit() (int, error) { return math.MaxInt32, nil }
