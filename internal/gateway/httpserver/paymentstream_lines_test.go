package httpserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
)

// FuzzStreamLines compares a lineReader with bytes.Split and the JSON library.
func FuzzStreamLines(f *testing.F) {
	const valid = `{"id":"a","debtor":"b","creditor":"c","amount":"1"}`
	longest := valid + strings.Repeat(" ", maxBodySize-len(valid))
	for _, body := range []string{
		valid, valid + "\r\n \n" + valid + "\n", longest + "\n" + longest + " \n" + longest + " ", valid + valid, "null\n[]\n\xff",
		`{"id":"a","fence":"0.7"}`, `{"id":"a","\u0066ence":"0.7"}`, `{"id":"fence","fence":"x"}`,
	} {
		f.Add([]byte(body), false)
		f.Add([]byte(body), true)
	}
	f.Fuzz(func(t *testing.T, body []byte, isTruncated bool) {
		texts := bytes.Split(body, []byte("\n"))
		expectedError := io.EOF
		if isTruncated {
			texts = texts[:len(texts)-1]
			expectedError = io.ErrUnexpectedEOF
		}
		input := io.MultiReader(iotest.HalfReader(bytes.NewReader(body)), iotest.ErrReader(expectedError))
		reader := &lineReader{body: iotest.DataErrReader(input), window: semaphore.NewWeighted(1 << 40), waitForProcessor: context.Context.Err}
		lines := make(chan *streamLine, len(texts)+1)
		reader.readLines(t.Context(), lines)
		require.Equal(t, errors.Is(reader.err, expectedError), true)
		for index, text := range texts {
			if len(text) <= maxBodySize && len(bytes.Trim(text, " \t\r")) == 0 {
				continue
			}
			var expected api.StreamedPayment
			isValid := len(text) <= maxBodySize && json.Unmarshal(text, &expected, json.RejectUnknownMembers(true)) == nil
			if _, err := parseFencingToken(expected.Fence); err != nil && expected.Fence != "" {
				isValid = false
			}
			line := <-lines
			require.Equal(t, line.number, uint64(index+1))
			require.Equal(t, line.failure == nil, isValid)
			if !isValid {
				require.Equal(t, bytes.Count(encodeResponses([]*streamLine{line}), []byte("\n")), 1)
			} else if !reflect.DeepEqual(line.StreamedPayment, expected) {
				t.Errorf("line %q decodes to %+v, expected %+v", text, line.StreamedPayment, expected)
			}
		}
		require.Equal(t, <-lines, nil)
	})
}
