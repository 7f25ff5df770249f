package query

import (
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestReceiptAboveTheSizeLimitIsRefused(t *testing.T) {
	largest := "{}" + strings.Repeat(" ", maxReceiptSize-2)
	require.NoError(t, DecodeReceipt(strings.NewReader(largest), nil, &Receipt{}))
	require.ErrorContains(t, DecodeReceipt(strings.NewReader(largest+"{}"), nil, &Receipt{}), "the input is larger")
}
