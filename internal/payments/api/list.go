package api

import (
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// DecisionList is decoded up to one element beyond MaxDecisions.
type DecisionList []Decision

// UnmarshalJSONFrom keeps a small body from allocating a large list.
func (l *DecisionList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return decodeList(decoder, (*[]Decision)(l), MaxDecisions)
}

// AccountList is decoded up to one element beyond MaxBatchAccounts.
type AccountList []string

// UnmarshalJSONFrom keeps a small body from allocating a large list.
func (l *AccountList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return decodeList(decoder, (*[]string)(l), MaxBatchAccounts)
}

// MessageConflictList is decoded up to one element beyond MaxMessageConflicts.
type MessageConflictList []MessageConflict

// UnmarshalJSONFrom keeps a small body from allocating a large list.
func (l *MessageConflictList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return decodeList(decoder, (*[]MessageConflict)(l), MaxMessageConflicts)
}

// decodeList appends the elements of an array to list, and skips the rest once that has more than maxCount.
func decodeList[Element any](decoder *jsontext.Decoder, list *[]Element, maxCount int) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != jsontext.KindBeginArray {
		return errors.New("expected an array")
	}
	for decoder.PeekKind() != jsontext.KindEndArray {
		if len(*list) > maxCount {
			err = decoder.SkipValue()
		} else {
			var empty Element
			*list = append(*list, empty)
			err = json.UnmarshalDecode(decoder, &(*list)[len(*list)-1])
		}
		if err != nil {
			return err
		}
	}
	_, err = decoder.ReadToken()
	return err
}
