package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Codec either appends values to a buffer or reads them from one, so that a type states its layout
// once, in its Code method. Integers are big-endian and of fixed width, which makes the encoding
// canonical. Encoding never modifies a value. After a decoding error, further calls do nothing.
type Codec struct {
	buffer   []byte
	decoding bool
	err      error
}

// Codable is a value with a canonical encoding.
type Codable interface {
	Code(c *Codec)
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Codable) []byte {
	c := Codec{buffer: buffer}
	value.Code(&c)
	return c.buffer
}

// Encode returns the encoding of value.
func Encode(value Codable) []byte { return Append(make([]byte, 0, 256), value) }

// Decode fills value from all of data. Byte slices in value alias data.
func Decode(data []byte, value Codable) error {
	c := Codec{buffer: data, decoding: true}
	value.Code(&c)
	if len(c.buffer) > 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// IsDecoding reports whether the codec is reading and has met no error.
func (c *Codec) IsDecoding() bool { return c.decoding && c.err == nil }

// HasInput reports whether the codec is reading and has bytes left.
func (c *Codec) HasInput() bool { return c.decoding && len(c.buffer) > 0 }

// Fail records the first decoding error.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	c.buffer = nil
}

func (c *Codec) takeBytes(size int) []byte {
	if size > len(c.buffer) {
		c.Fail("field of %d bytes with %d bytes left", size, len(c.buffer))
		return nil
	}
	taken := c.buffer[:size:size]
	c.buffer = c.buffer[size:]
	return taken
}

// Fixed codes an array, passed as a slice of it.
func (c *Codec) Fixed(value []byte) {
	if c.decoding {
		copy(value, c.takeBytes(len(value)))
		return
	}
	c.buffer = append(c.buffer, value...)
}

// Bytes codes a byte slice of at most maxSize bytes after a 32-bit length.
func (c *Codec) Bytes(value *[]byte, maxSize int) {
	size := c.codeLength(len(*value), maxSize)
	if c.decoding {
		*value = c.takeBytes(size)
		return
	}
	c.buffer = append(c.buffer, *value...)
}

// String codes text like Bytes.
func (c *Codec) String(value *string, maxSize int) {
	encoded := []byte(*value)
	if c.Bytes(&encoded, maxSize); c.decoding {
		*value = string(encoded)
	}
}

// Bool codes a boolean as 0 or 1.
func (c *Codec) Bool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	Uint8(c, &encoded)
	if !c.decoding {
		return
	}
	if encoded > 1 {
		c.Fail("boolean has value %d", encoded)
	}
	*value = encoded == 1
}

func (c *Codec) codeLength(length, maxLength int) int {
	encoded := uint32(length)
	Uint32(c, &encoded)
	if c.decoding && (int(encoded) > maxLength || int(encoded) > len(c.buffer)) {
		c.Fail("length %d exceeds the limit %d or the %d bytes left", encoded, maxLength, len(c.buffer))
		return 0
	}
	return int(encoded)
}

// Uint8 codes an 8-bit integer.
func Uint8[T ~uint8](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = append(c.buffer, uint8(*value))
	} else if data := c.takeBytes(1); len(data) == 1 {
		*value = T(data[0])
	}
}

// Uint16 codes a 16-bit integer.
func Uint16[T ~uint16](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint16(c.buffer, uint16(*value))
	} else if data := c.takeBytes(2); len(data) == 2 {
		*value = T(binary.BigEndian.Uint16(data))
	}
}

// Uint32 codes a 32-bit integer.
func Uint32[T ~uint32](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint32(c.buffer, uint32(*value))
	} else if data := c.takeBytes(4); len(data) == 4 {
		*value = T(binary.BigEndian.Uint32(data))
	}
}

// Uint64 codes a 64-bit integer.
func Uint64[T ~uint64 | ~int64](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, uint64(*value))
	} else if data := c.takeBytes(8); len(data) == 8 {
		*value = T(binary.BigEndian.Uint64(data))
	}
}

// ListFunc codes at most maxLength elements, each of at least one byte, after a 32-bit length.
func ListFunc[T any](c *Codec, list *[]T, maxLength int, codeElement func(*T)) {
	length := c.codeLength(len(*list), maxLength)
	if c.decoding && length > 0 {
		*list = make([]T, length)
	}
	for index := 0; index < length && c.err == nil; index++ {
		codeElement(&(*list)[index])
	}
}

type codablePointer[T any] interface {
	*T
	Codable
}

// List codes a slice of values.
func List[T any, P codablePointer[T]](c *Codec, list *[]T, maxLength int) {
	ListFunc(c, list, maxLength, func(element *T) { P(element).Code(c) })
}

// Pointer codes a value behind a pointer that is never nil.
func Pointer[T any, P codablePointer[T]](c *Codec, pointer **T) {
	if c.decoding {
		*pointer = new(T)
	}
	P(*pointer).Code(c)
}

// PointerList codes a slice of pointers that are never nil.
func PointerList[T any, P codablePointer[T]](c *Codec, list *[]*T, maxLength int) {
	ListFunc(c, list, maxLength, func(element **T) { Pointer[T, P](c, element) })
}

// Optional codes a value behind a pointer that may be nil.
func Optional[T any, P codablePointer[T]](c *Codec, pointer **T) {
	present := *pointer != nil
	c.Bool(&present)
	if present {
		Pointer[T, P](c, pointer)
	}
}

// getConsumed returns the bytes decoded since the buffer was start.
func (c *Codec) getConsumed(start []byte) []byte {
	size := len(start) - len(c.buffer)
	return start[:size:size]
}
