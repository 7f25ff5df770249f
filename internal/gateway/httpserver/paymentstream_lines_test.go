package httpserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// FuzzStreamLines compares a lineReader with bytes.Split and the JSON library.
func FuzzStreamLines(f *testing.F) {
	const valid = `{"id":"a","debtor":"b","creditor":"c","amount":"1"}`
	longest := valid + strings.Repeat(" ", maxBodySize-len(valid))
	for _, body := range []string{
		valid, valid + "\r\n \n" + valid + "\n", longest + "\n" + longest + " \n" + longest + " ", valid + valid, "null\n[]\n\xff",
		`{"id":"a","fence":"0.7"}`, `{"id":"a","\u0066ence":"0.7"}`, `{"id":"fence","fence":"x"}`,
		valid[:len(valid)-1] + `,"\u0066ence":"0.7"}`, `{"id":"r","purpose":"return","amount":"1","original":{"id":"a"},"fence":"0.7"}`,
	} {
		f.Add([]byte(body), false)
		f.Add([]byte(body), true)
	}
	currency := payment.Currency{Code: "EUR", Exponent: 2}
	f.Fuzz(func(t *testing.T, body []byte, isTruncated bool) {
		texts := bytes.Split(body, []byte("\n"))
		expectedError := io.EOF
		if isTruncated {
			texts = texts[:len(texts)-1]
			expectedError = io.ErrUnexpectedEOF
		}
		input := io.MultiReader(iotest.HalfReader(bytes.NewReader(body)), iotest.ErrReader(expectedError))
		reader := &lineReader{body: iotest.DataErrReader(input), window: semaphore.NewWeighted(1 << 40), waitForProcessor: context.Context.Err}
		reader.currency = currency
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
			if isValid && expected.IsReturn() {
				_, err := expected.ParseReturn(currency)
				isValid = err == nil
			} else if isValid {
				_, err := expected.EncodeInstruction(currency)
				isValid = err == nil && !expected.IsLiquidity()
			}
			line := <-lines
			require.Equal(t, line.number, uint64(index+1))
			require.Equal(t, line.failure == nil, isValid)
			if !isValid {
				require.Equal(t, bytes.Count(encodeResults([]*streamLine{line}), []byte("\n")), 1)
				continue
			}
			// This is what a standby forwards.
			var batch api.Batch
			require.NoError(t, decodeBody(joinLines([]*streamLine{line}), &batch))
			if actual := (api.StreamedPayment{Payment: batch.Payments[0], Fence: line.fence}); !reflect.DeepEqual(actual, expected) {
				t.Errorf("line %q decodes to %+v, expected %+v", text, actual, expected)
			}
		}
		require.Equal(t, <-lines, nil)
	})
}

// deadlineRecorder keeps the latest read deadline.
type deadlineRecorder struct {
	http.ResponseWriter
	deadline time.Time
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

// H3205: in HTTP/2, such a deadline ended a stream that the gateway itself had stopped reading.
func TestStreamHasNoDeadlineBetweenReads(t *testing.T) {
	recorder := &deadlineRecorder{}
	body := &streamBody{body: strings.NewReader("ab"), controller: http.NewResponseController(recorder), pauseTimeout: time.Second}
	for _, isFinal := range []bool{false, true} {
		if isFinal {
			body.setFinalTimeout(time.Second)
		}
		_, err := body.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, recorder.deadline.IsZero(), !isFinal)
	}
}
