package iso20022

import (
	"encoding/xml"
	"regexp"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/payments/paymentfile"
)

// startTag is the start tag of an open element.
type startTag struct {
	prefix     string
	attributes []xml.Attr
	// messageTypes maps each prefix that the tag declares to findMessageType of its namespace. The default one has the empty prefix.
	messageTypes map[string]string
}

// newStartTag refuses a repeated attribute, which XML forbids and xml.Decoder accepts.
func newStartTag(element xml.StartElement, line int) (startTag, error) {
	tag := startTag{prefix: element.Name.Space, attributes: element.Attr}
	names := map[xml.Name]bool{}
	for _, attribute := range element.Attr {
		if names[attribute.Name] {
			return tag, paymentfile.NewError(line, element.Name.Local, "has the attribute %.40q twice", attribute.Name.Local)
		}
		names[attribute.Name] = true
		switch {
		case attribute.Name.Space == "xmlns":
			tag.declareNamespace(attribute.Name.Local, attribute.Value)
		case attribute.Name == xml.Name{Local: "xmlns"}:
			tag.declareNamespace("", attribute.Value)
		}
	}
	return tag, nil
}

func (t *startTag) declareNamespace(prefix, namespace string) {
	if t.messageTypes == nil {
		t.messageTypes = map[string]string{}
	}
	t.messageTypes[prefix] = findMessageType(namespace)
}

// getNamespaceType returns findMessageType for the namespace of the last of tags, whose ancestors the others are.
func getNamespaceType(tags []startTag) string {
	for _, tag := range slices.Backward(tags) {
		if messageType, isDeclared := tag.messageTypes[tags[len(tags)-1].prefix]; isDeclared {
			return messageType
		}
	}
	return ""
}

// messageTypePattern matches the type in a message identifier such as pacs.008.001.08.
var messageTypePattern = regexp.MustCompile(`\b([a-z]{4}\.[0-9]{3})(\.[0-9]{3}\.[0-9]{2}|$)`)

// findMessageType returns the type of message, such as pacs.008, that a namespace or a message identifier names. It returns an
// empty string for any other text, and for the types of headers and envelopes.
func findMessageType(text string) string {
	match := messageTypePattern.FindStringSubmatch(strings.ToLower(text))
	if match == nil || strings.HasPrefix(match[1], "head.") || strings.HasPrefix(match[1], "nvlp.") {
		return ""
	}
	return match[1]
}

// isForeignMessage reports whether messageType, a result of findMessageType, is a type that no reader accepts.
func isForeignMessage(messageType string) bool {
	return messageType != "" && !slices.ContainsFunc(messageLayouts, func(layout *messageLayout) bool { return layout.name == messageType })
}
