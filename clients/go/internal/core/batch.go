package core

import (
	"encoding/binary"
	"math"
)

// Commands is a batch for the core. crates/client-bridge/src/layout.rs describes its layout.
type Commands []byte

func (c *Commands) begin(tag byte)        { *c = append(*c, tag) }
func (c *Commands) putU32(value uint32)   { *c = binary.LittleEndian.AppendUint32(*c, value) }
func (c *Commands) putU64(value uint64)   { *c = binary.LittleEndian.AppendUint64(*c, value) }
func (c *Commands) putF64(value float64)  { c.putU64(math.Float64bits(value)) }
func (c *Commands) putBytes(value []byte) { c.putU32(uint32(len(value))) }
func (c *Commands) putText(value string)  { c.putU32(uint32(len(value))) }

func (c *Commands) putBool(value bool) {
	if value {
		*c = append(*c, 1)
	} else {
		*c = append(*c, 0)
	}
}

// A reader takes a batch of events apart.
type reader struct {
	// head is the unread part of the present record's head.
	head []byte
	// rest has the present record's unread tails, and then the later records.
	rest []byte
}

func (r *reader) begin(size int)   { r.head = cut(&r.rest, size)[1:] }
func (r *reader) getU32() uint32   { return binary.LittleEndian.Uint32(cut(&r.head, 4)) }
func (r *reader) getU64() uint64   { return binary.LittleEndian.Uint64(cut(&r.head, 8)) }
func (r *reader) getF64() float64  { return math.Float64frombits(r.getU64()) }
func (r *reader) getBytes() []byte { return cut(&r.rest, int(r.getU32())) }
func (r *reader) getText() string  { return string(r.getBytes()) }

func cut(from *[]byte, length int) (front []byte) {
	front, *from = (*from)[:length], (*from)[length:]
	return front
}
