package iso20022

import (
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
)

// elementFilter hides the elements and attributes in paymentfile.Options.IgnoredElements.
type elementFilter struct {
	ignoredNames map[string]bool
	// ignoredDepth is the length of the path of the open ignored element, or zero.
	ignoredDepth int
}

func newElementFilter(ignoredNames []string) elementFilter {
	filter := elementFilter{ignoredNames: map[string]bool{}}
	for _, name := range ignoredNames {
		filter.ignoredNames[name] = true
	}
	return filter
}

// skipStart reports whether the element that begins at path is hidden. messageDepth is zero in the envelope.
func (f *elementFilter) skipStart(path []string, envelope *envelopeChecker, messageDepth int) (isHidden bool) {
	if f.ignoredDepth == 0 && f.isIgnored(path) {
		f.ignoredDepth = len(path)
		if messageDepth == 0 {
			envelope.skipElement(path)
		}
	}
	return f.ignoredDepth > 0
}

// skipEnd reports whether the element that ends at path is hidden.
func (f *elementFilter) skipEnd(path []string) (isHidden bool) {
	isHidden = f.ignoredDepth > 0
	if f.ignoredDepth == len(path) {
		f.ignoredDepth = 0
	}
	return isHidden
}

func (f *elementFilter) isIgnored(path []string) bool {
	name := getAncestor(path, 0)
	return len(f.ignoredNames) > 0 && (f.ignoredNames[name] || f.ignoredNames[getAncestor(path, 1)+"/"+name])
}

// knownAttributes are read, or describe only the markup.
var knownAttributes = strings.Fields("Ccy xmlns schemaLocation noNamespaceSchemaLocation lang space version Version Id id encodingStyle")

// checkAttributes refuses an unknown attribute, unless ignoredNames holds its name after "@".
func (f *elementFilter) checkAttributes(elementName string, attributes []xml.Attr, line int) error {
	for _, attribute := range attributes {
		if attribute.Name.Space == "xmlns" || attribute.Name.Space == "xsi" || slices.Contains(knownAttributes, attribute.Name.Local) {
			continue
		}
		if name := fmt.Sprintf("@%.*s", maxXMLNameSize, attribute.Name.Local); !f.ignoredNames[name] {
			return newRefusal([]string{elementName, name}, line, unsupportedProblem)
		}
	}
	return nil
}
