package payment

import "bytes"

// MaxOutcomeQueryCount is the number of reservations that one outcome query names.
const MaxOutcomeQueryCount = 512

// outcomeQueryPrefix has a byte in the place of a ReservationList that is none.
var outcomeQueryPrefix = []byte{byte(KindQueryReservations), byte(ListDecided) + 1}

// AppendOutcomeQuery appends a query for the outcomes of the member's reservations. Its response has AppendQueriedOutcome
// for each of them.
func AppendOutcomeQuery(buffer []byte, reservations []Position) []byte {
	buffer = append(buffer, outcomeQueryPrefix...)
	for _, reservation := range reservations {
		buffer = appendPosition(buffer, reservation)
	}
	return buffer
}

// DecodeOutcomeQuery is the inverse of AppendOutcomeQuery.
func DecodeOutcomeQuery(data []byte) (reservations []Position, isValid bool) {
	data, isValid = bytes.CutPrefix(data, outcomeQueryPrefix)
	for isValid && len(data) > 0 && len(reservations) < MaxOutcomeQueryCount {
		var reservation Position
		reservation, data, isValid = cutPosition(data)
		reservations = append(reservations, reservation)
	}
	return reservations, isValid && len(data) == 0
}

// AppendQueriedOutcome appends the size and the encoding of what AppendRecordOutcome would report about a reservation.
func AppendQueriedOutcome(buffer []byte, result Result) []byte {
	start := len(buffer) + 1
	buffer = AppendResult(append(buffer, 0), result)
	buffer[start-1] = byte(len(buffer) - start)
	return buffer
}

// DecodeQueriedOutcomes decodes the response to a query for count reservations. It returns ErrMalformed for any other data.
func DecodeQueriedOutcomes(data []byte, count int) (results []Result, err error) {
	results = make([]Result, count)
	for index := range results {
		if len(data) == 0 || len(data) <= int(data[0]) {
			return nil, ErrMalformed
		}
		end := 1 + int(data[0])
		results[index], err = DecodeResult(data[1:end])
		if err != nil {
			return nil, err
		}
		data = data[end:]
	}
	if len(data) > 0 {
		return nil, ErrMalformed
	}
	return results, nil
}
