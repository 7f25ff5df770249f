package iso20022

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// tagReader ends each read at the next '>', so no reader on top of it holds bytes beyond the current tag.
type tagReader struct {
	input   *bufio.Reader
	pending []byte
	err     error
	// hasMultibyteUTF8 and hasInvalidUTF8 describe the bytes since the last change of encoding.
	hasMultibyteUTF8, hasInvalidUTF8 bool
	// markup holds the bytes since the last start tag. It stops growing above maxMarkupSize.
	markup []byte
}

func (t *tagReader) Read(buffer []byte) (int, error) {
	if len(t.pending) == 0 && t.err == nil {
		if t.pending, t.err = t.input.ReadSlice('>'); errors.Is(t.err, bufio.ErrBufferFull) {
			t.err = nil
		}
		t.hasInvalidUTF8 = t.hasInvalidUTF8 || !utf8.Valid(t.pending)
		t.hasMultibyteUTF8 = t.hasMultibyteUTF8 || utf8.RuneCount(t.pending) < len(t.pending)
		if len(t.markup) <= maxMarkupSize {
			t.markup = append(t.markup, t.pending...)
		}
	}
	if len(t.pending) == 0 {
		return 0, t.err
	}
	size := copy(buffer, t.pending)
	t.pending = t.pending[size:]
	return size, nil
}

// documentReader converts each of a file's XML documents to UTF-8, from the encoding that it declares.
type documentReader struct {
	io.Reader
	tags *tagReader
	// label is the encoding that was declared on line. It is empty if the bytes need no conversion.
	label string
	line  int
	// declaredEncodings holds the first maxStackedEncodings of the file that need a conversion.
	declaredEncodings []encoding.Encoding
}

func newDocumentReader(input io.Reader) *documentReader {
	tags := &tagReader{input: bufio.NewReaderSize(input, paymentfile.BufferSize)}
	return &documentReader{Reader: tags, tags: tags}
}

// selectEncoding applies to the bytes after the current tag. An empty label means UTF-8. It refuses the text
// before them if that may have been saved as UTF-8 under another declaration.
func (d *documentReader) selectEncoding(label string, line int) error {
	if d.label != "" && d.tags.hasMultibyteUTF8 && !d.tags.hasInvalidUTF8 {
		return paymentfile.NewError(d.line, "", "the encoding is ambiguous: the document declares %.40q, but its text is valid Unicode; save it as UTF-8 and declare that", d.label)
	}
	d.Reader, d.label, d.tags.hasMultibyteUTF8, d.tags.hasInvalidUTF8 = d.tags, "", false, false
	if label == "" || strings.HasPrefix(strings.ToLower(label), "utf-16") { // newTextReader has converted UTF-16.
		return nil
	}
	declared, err := htmlindex.Get(label)
	if err != nil {
		return paymentfile.NewError(line, "", "the encoding %.40q is unknown", label)
	}
	if declared != unicode.UTF8 {
		d.Reader, d.label, d.line = declared.NewDecoder().Reader(d.tags), label, line
		if len(d.declaredEncodings) < maxStackedEncodings {
			d.declaredEncodings = append(d.declaredEncodings, declared)
		}
	}
	return nil
}
