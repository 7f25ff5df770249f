package bench

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
)

// referenceTemplates have # for a random digit, ? for a random letter and @ for a random name.
var referenceTemplates = [...]string{
	"",
	"RF################",
	"Invoice ####-######",
	"INV-######## @",
	"Rechnung Nr. ####### Kundennr. ###### @ GmbH",
	"Facture ??###### client @",
	"Fattura n. ####/?? @ S.r.l.",
	"Order ###-#######-#######",
	"Salary @ @ ######",
	"Miete @straße ## Whg. ##",
	"Pago nómina @ ########?",
	"Policy ???######### premium, insured @ @, customer ########",
}

// appendUUID appends a version 4 UUID.
func appendUUID(buffer []byte, random *rand.PCG) []byte {
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], random.Uint64()&^0xf000|0x4000)
	binary.BigEndian.PutUint64(id[8:], random.Uint64()>>2|1<<63)
	buffer = hex.AppendEncode(buffer, id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		buffer = hex.AppendEncode(append(buffer, '-'), group)
	}
	return buffer
}

func appendReference(buffer []byte, random *rand.Rand) []byte {
	for _, character := range []byte(referenceTemplates[random.IntN(len(referenceTemplates))]) {
		switch character {
		case '#':
			buffer = append(buffer, '0'+byte(random.IntN(10)))
		case '?':
			buffer = append(buffer, 'A'+byte(random.IntN(26)))
		case '@':
			buffer = appendName(buffer, random)
		default:
			buffer = append(buffer, character)
		}
	}
	return buffer
}

// appendName appends a capitalized word of two to four syllables.
func appendName(buffer []byte, random *rand.Rand) []byte {
	const consonants, vowels = "bcdfghklmnprstvw", "aeiou"
	start := len(buffer)
	for range 2 + random.IntN(3) {
		buffer = append(buffer, consonants[random.IntN(len(consonants))], vowels[random.IntN(len(vowels))])
	}
	buffer[start] -= 'a' - 'A'
	return buffer
}
