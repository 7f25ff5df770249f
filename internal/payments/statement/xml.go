package statement

import (
	"bufio"
	"encoding/xml"
	"slices"
)

// xmlWriter writes elements without the reflection of xml.Encoder. Its output keeps
// the first error, which endLine returns.
type xmlWriter struct {
	output *bufio.Writer
	text   []byte
}

func (w *xmlWriter) writeMarkup(parts ...string) {
	markup := w.output.AvailableBuffer()
	for _, part := range parts {
		markup = append(markup, part...)
	}
	_, _ = w.output.Write(markup)
}

// writeText writes text inside the nested elements of path, or nothing if text is empty.
func (w *xmlWriter) writeText(text string, path ...string) {
	if text == "" {
		return
	}
	for _, name := range path {
		w.writeMarkup("<", name, ">")
	}
	w.text = append(w.text[:0], text...)
	_ = xml.EscapeText(w.output, w.text)
	for _, name := range slices.Backward(path) {
		w.writeMarkup("</", name, ">")
	}
}

func (w *xmlWriter) endLine(markup string) error {
	w.writeMarkup(markup)
	return w.output.WriteByte('\n')
}
