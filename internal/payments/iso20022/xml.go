package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

const (
	maxXMLDepth = 100
	// maxXMLTokenSize bounds a tag with its attributes, a comment, and the text of an element.
	maxXMLTokenSize = 1 << 20
	maxXMLNameSize  = 256
)

// xmlVisitor receives the elements of a document. path lists the open elements by local name, so
// namespace prefixes do not matter.
type xmlVisitor interface {
	// startElement gets the start tag of each element of path.
	startElement(path []string, tags []startTag, line int) error
	// endElement gets the text of an element that has no children, valid during the call.
	endElement(path []string, text []byte, line int) error
	// checkText gets each piece of text, also that between the children of an element.
	checkText(path []string, text []byte, line int) error
}

// walkXML uses raw tokens, which are faster than decoding into structs and keep each field's line.
func walkXML(documents *documentReader, visitor xmlVisitor) error {
	bounded := &paymentfile.BoundedReader{Input: documents}
	decoder := xml.NewDecoder(bounded)
	// The decoder calls this while it reads a declaration, unless that means UTF-8.
	declaredLabel := ""
	decoder.CharsetReader = func(label string, converted io.Reader) (io.Reader, error) {
		declaredLabel = label
		return converted, nil
	}
	var path []string
	var tags []startTag
	var text []byte
	for {
		line, _ := decoder.InputPos()
		bounded.Limit = bounded.Size + maxXMLTokenSize
		token, err := decoder.RawToken()
		switch token := token.(type) {
		case xml.StartElement:
			if len(token.Name.Space)+len(token.Name.Local) > maxXMLNameSize {
				return paymentfile.NewError(line, "", "an element name has more than %d bytes", maxXMLNameSize)
			}
			if len(path) == maxXMLDepth {
				return paymentfile.NewError(line, token.Name.Local, "is nested more than %d elements deep", maxXMLDepth)
			}
			tag, tagError := newStartTag(token, line)
			if tagError != nil {
				return tagError
			}
			tags = append(tags[:len(path)], tag)
			path, text, documents.tags.markup = append(path, token.Name.Local), text[:0], documents.tags.markup[:0]
			err = visitor.startElement(path, tags, line)
		case xml.EndElement:
			if len(path) == 0 || path[len(path)-1] != token.Name.Local {
				return paymentfile.NewError(line, token.Name.Local, "has an end tag that matches no start tag")
			}
			err = visitor.endElement(path, text, line)
			if path, text = path[:len(path)-1], text[:0]; len(path) == 0 {
				err = cmp.Or(err, documents.selectEncoding("", line))
			}
		case xml.ProcInst:
			if token.Target == "xml" {
				err, declaredLabel = documents.selectEncoding(declaredLabel, line), ""
			}
		case xml.CharData:
			// A decoder of x/text replaces invalid bytes, which could make two IDs one.
			if documents.label != "" && bytes.Contains(token, []byte("\ufffd")) {
				return paymentfile.NewError(line, "", "the text is not valid in the declared encoding %.40q", documents.label)
			}
			if text = append(text, token...); len(text) > maxXMLTokenSize {
				return convertXMLError(paymentfile.ErrLimitExceeded, path, line)
			}
			err = visitor.checkText(path, token, line)
		case nil:
			return convertXMLError(err, path, line)
		}
		if err != nil {
			return err
		}
	}
}

func convertXMLError(err error, path []string, line int) error {
	if syntaxError, ok := errors.AsType[*xml.SyntaxError](err); ok {
		return paymentfile.NewError(syntaxError.Line, "", "invalid XML: %s", syntaxError.Msg)
	}
	switch {
	case errors.Is(err, paymentfile.ErrLimitExceeded):
		return paymentfile.NewError(line, "", "a tag, a comment or the text of an element has more than %d bytes", maxXMLTokenSize)
	case !errors.Is(err, io.EOF):
		return fmt.Errorf("line %d: %w", line, err)
	case len(path) > 0:
		return paymentfile.NewError(line, path[len(path)-1], "has no end tag; the file may be truncated")
	}
	return nil
}
