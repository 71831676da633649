package side

// A hashed column has the SHA-256 of each long value in its place: of text as hexadecimal digits in upper case, and of
// bytes as it is. A value is long if it has at least the size of its hash, so one that spells another's hash does not pass for it.
const (
	TextHashBytes   = 64
	BinaryHashBytes = 32
)
