package localcluster

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestRunEndsBeforeTheDiskIsFull(t *testing.T) {
	for _, test := range []struct {
		initialBytes, laterBytes uint64
		expected                 string
	}{
		{60e9, 3e9, ""},
		{60e9, 1e9, "1000 of 60000 MB free"},
		{300e6, 200e6, ""},
		{300e6, 100e6, "100 of 300 MB free"},
	} {
		var readCount atomic.Int32
		err := runWithReserve(t.Context(), func() (uint64, error) {
			if readCount.Add(1) == 1 {
				return test.initialBytes, nil
			}
			return test.laterBytes, nil
		}, func(ctx context.Context) error {
			// The third read shows that the second has been evaluated.
			for readCount.Load() < 3 && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return ctx.Err()
		})
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%d then %d free bytes: error = %v, expected %q", test.initialBytes, test.laterBytes, err, test.expected)
		}
	}
}

func TestDiskReserveReturnsErrors(t *testing.T) {
	expected := errors.New("run failed")
	run := func(context.Context) error { return expected }
	if err := RunWithDiskReserve(t.Context(), t.TempDir(), run); !errors.Is(err, expected) {
		t.Errorf("error = %v, expected %v", err, expected)
	}
	if err := RunWithDiskReserve(t.Context(), filepath.Join(t.TempDir(), "absent"), run); err == nil || !strings.Contains(err.Error(), "absent") {
		t.Errorf("error = %v, expected one that names the absent directory", err)
	}
}
