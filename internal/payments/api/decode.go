package api

import (
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// DecodeRequest decodes the body of a request into target, which points to a zero value. It refuses unknown and repeated
// names and invalid UTF-8, since ignoring or replacing them could change a payment. The strings of a *Payment or a *Batch
// share one copy of body.
func DecodeRequest(body []byte, target any) error {
	if scanRequest(body, target) {
		return nil
	}
	return json.Unmarshal(body, target, json.RejectUnknownMembers(true))
}

// scanRequest decodes the usual form of a *Payment or a *Batch. It leaves target unchanged if it returns false.
func scanRequest(body []byte, target any) (isDecoded bool) {
	switch target := target.(type) {
	case *Payment:
		input := scanner{text: string(body)}
		isDecoded = input.readPayment(target) && input.isAtEnd()
		if !isDecoded {
			*target = Payment{}
		}
	case *Batch:
		input := scanner{text: string(body)}
		payments := input.readBatch(target.Payments)
		isDecoded = payments != nil && input.isAtEnd()
		if isDecoded {
			target.Payments = payments
		}
	}
	return isDecoded
}

// paymentNames holds the quoted JSON name of each field of Payment, so a new field needs only its tag.
var paymentNames = func() (names []string) {
	for field := range reflect.TypeFor[Payment]().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, `"`+name+`"`)
	}
	return names
}()

// isPlainByte is true for the ASCII characters that a JSON string holds without an escape sequence.
var isPlainByte = func() (table [256]bool) {
	for value := ' '; value < utf8.RuneSelf; value++ {
		table[value] = value != '"' && value != '\\'
	}
	return table
}()

func countPlainBytes(text string) int {
	for index := range len(text) {
		if !isPlainByte[text[index]] {
			return index
		}
	}
	return len(text)
}

// scanner reads the subset of JSON in which a payment has distinct known names, and only strings, booleans and unsigned integers as
// values. Its methods fail for all other input, valid or not, so json.Unmarshal remains the source of every error message.
type scanner struct {
	// text is the unread input.
	text string
}

func (s *scanner) skipWhitespace() {
	if s.text != "" && s.text[0] <= ' ' {
		s.text = strings.TrimLeft(s.text, " \n\r\t")
	}
}

func (s *scanner) consumeByte(expected byte) bool {
	s.skipWhitespace()
	if s.text == "" || s.text[0] != expected {
		return false
	}
	s.text = s.text[1:]
	return true
}

func (s *scanner) consumePrefix(expected string) (isPresent bool) {
	s.text, isPresent = strings.CutPrefix(s.text, expected)
	return isPresent
}

func (s *scanner) isAtEnd() bool {
	s.skipWhitespace()
	return s.text == ""
}

// readBatch appends to payments, and returns nil if it fails.
func (s *scanner) readBatch(payments PaymentList) PaymentList {
	if !s.consumeByte('{') {
		return nil
	}
	s.skipWhitespace()
	hasList := s.consumePrefix(`"payments"`) && s.consumeByte(':') && s.consumeByte('[')
	if !hasList {
		return nil
	}
	for hasNext := true; hasNext; hasNext = s.consumeByte(',') {
		payments = append(payments, Payment{})
		if len(payments) > MaxBatchPayments || !s.readPayment(&payments[len(payments)-1]) {
			return nil
		}
	}
	isClosed := s.consumeByte(']') && s.consumeByte('}')
	if !isClosed {
		return nil
	}
	return payments
}

func (s *scanner) readPayment(target *Payment) bool {
	if !s.consumeByte('{') {
		return false
	}
	fields := reflect.ValueOf(target).Elem()
	var seenFields uint64
	index := -1
	for hasNext := true; hasNext; hasNext = s.consumeByte(',') {
		index = s.readName(index + 1)
		if index < 0 || seenFields&(1<<index) != 0 {
			return false
		}
		seenFields |= 1 << index
		hasValue := s.consumeByte(':') && s.readValue(fields.Field(index))
		if !hasValue {
			return false
		}
	}
	return s.consumeByte('}')
}

// readName returns an index of paymentNames, or -1. The search begins at likelyIndex.
func (s *scanner) readName(likelyIndex int) int {
	s.skipWhitespace()
	index := likelyIndex
	for range paymentNames {
		if index == len(paymentNames) {
			index = 0
		}
		if s.consumePrefix(paymentNames[index]) {
			return index
		}
		index++
	}
	return -1
}

func (s *scanner) readValue(field reflect.Value) bool {
	s.skipWhitespace()
	if field.Kind() == reflect.String {
		value, isValid := s.readString()
		field.SetString(value)
		return isValid
	}
	if field.Kind() == reflect.Bool {
		field.SetBool(s.consumePrefix("true"))
		return field.Bool() || s.consumePrefix("false")
	}
	rest := strings.TrimLeft(s.text, "0123456789")
	digits := s.text[:len(s.text)-len(rest)]
	s.text = rest
	return digits != "" && json.Unmarshal([]byte(digits), field.Addr().Interface()) == nil
}

// readString returns a substring of the input, unless the string has an escape sequence.
func (s *scanner) readString() (value string, isValid bool) {
	text := s.text
	if text == "" || text[0] != '"' {
		return "", false
	}
	isASCII := true
	hasEscape := false
	for offset := 1; offset < len(text); offset++ {
		offset += countPlainBytes(text[offset:])
		switch {
		case offset == len(text) || text[offset] < ' ':
			return "", false
		case text[offset] == '\\':
			hasEscape = true
			offset++
		case text[offset] != '"':
			isASCII = false
		case hasEscape:
			s.text = text[offset+1:]
			unquoted, err := jsontext.AppendUnquote(nil, text[:offset+1])
			return string(unquoted), err == nil
		default:
			s.text = text[offset+1:]
			return text[1:offset], isASCII || utf8.ValidString(text[1:offset])
		}
	}
	return "", false
}
