package paymentfile

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"mirova.example/viewsync/internal/testing/require"
)

func TestLineEndsDoNotDependOnReadSizes(t *testing.T) {
	text := strings.Repeat("a\rb\r\n\r\rc\n", 2000) + "\r"
	for _, input := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		actual, err := io.ReadAll(NewTextReader(input))
		require.NoError(t, err)
		if string(actual) != strings.Repeat("a\nb\r\n\n\nc\n", 2000)+"\n" {
			t.Errorf("read %.40q..., expected LF in place of each lone CR", actual)
		}
	}
}
