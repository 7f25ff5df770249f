package payment

import "encoding/binary"

// MaxReservationPageSize is the number of reservations that one ReservationQuery examines.
const MaxReservationPageSize = 2048

// ReservationList selects reservations of the member that sends a query.
type ReservationList uint8

// The lists.
const (
	// ListOverdueOutgoing and ListOverdueIncoming hold those that wait for a decision, in order of position.
	ListOverdueOutgoing ReservationList = iota
	ListOverdueIncoming
	// ListDecided holds those that wait for AppendRecordOutcome, in order of decision.
	ListDecided
)

// ReservationQuery asks for a page of a list.
type ReservationQuery struct {
	List ReservationList
	// Cursor is zero or ReservationPage.Cursor.
	Cursor Position
	// Time makes the reservations with an earlier deadline overdue.
	Time Deadline
}

// ReservationPage is the response to a ReservationQuery.
type ReservationPage struct {
	Reservations []Position
	// Cursor selects what follows the page, also if it is added later.
	Cursor Position
	IsLast bool
}

// AppendReservationQuery appends query. As an ordered instruction it is malformed.
func AppendReservationQuery(buffer []byte, query ReservationQuery) []byte {
	buffer = append(buffer, byte(KindQueryReservations), byte(query.List))
	return binary.AppendUvarint(appendPosition(buffer, query.Cursor), uint64(query.Time))
}

// DecodeReservationQuery is the inverse of AppendReservationQuery.
func DecodeReservationQuery(data []byte) (_ ReservationQuery, isValid bool) {
	if len(data) < 2 || Kind(data[0]) != KindQueryReservations || ReservationList(data[1]) > ListDecided {
		return ReservationQuery{}, false
	}
	cursor, rest, isValid := cutPosition(data[2:])
	time, size := cutUvarint(rest)
	return ReservationQuery{List: ReservationList(data[1]), Cursor: cursor, Time: Deadline(time)}, isValid && size != 0 && size == len(rest)
}

// EncodeReservationPage returns the kind of the query, IsLast, Cursor and Reservations.
func EncodeReservationPage(page *ReservationPage) []byte {
	encoded := []byte{byte(KindQueryReservations), 0}
	if page.IsLast {
		encoded[1] = 1
	}
	encoded = appendPosition(encoded, page.Cursor)
	for _, position := range page.Reservations {
		encoded = appendPosition(encoded, position)
	}
	return encoded
}

// DecodeReservationPage is the inverse of EncodeReservationPage. It returns ErrMalformed for any other data.
func DecodeReservationPage(data []byte) (*ReservationPage, error) {
	if len(data) < 2 || Kind(data[0]) != KindQueryReservations || data[1] > 1 {
		return nil, ErrMalformed
	}
	cursor, rest, isValid := cutPosition(data[2:])
	page := &ReservationPage{Cursor: cursor, IsLast: data[1] == 1}
	for isValid && len(rest) > 0 && len(page.Reservations) < MaxReservationPageSize {
		var position Position
		position, rest, isValid = cutPosition(rest)
		page.Reservations = append(page.Reservations, position)
	}
	if !isValid || len(rest) > 0 {
		return nil, ErrMalformed
	}
	return page, nil
}
