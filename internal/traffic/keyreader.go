package traffic

// KeyReader is Sample.Key for many samples in one dimension. It looks the fields up once, and
// remembers recent digests. It is not safe for concurrent use.
type KeyReader struct {
	dimension Dimension
	fields    []*Field
	// tuple is that of the last sample, unless the dimension is pushable.
	tuple Tuple
	// digests is a direct-mapped cache, which the first digest allocates.
	digests *[digestCacheLength]cachedDigest
}

const (
	digestCacheBits   = 8
	digestCacheLength = 1 << digestCacheBits
)

type cachedDigest struct {
	tuple Tuple
	key   Key
}

// NewKeyReader returns a reader of dimension, which must be valid.
func NewKeyReader(dimension Dimension) KeyReader {
	return KeyReader{dimension: dimension, fields: dimension.Fields()}
}

// ReadKey returns sample.Key of the reader's dimension.
func (r *KeyReader) ReadKey(sample *Sample) Key {
	if r.dimension.IsPushable() {
		return sample.Key(r.dimension)
	}
	for i, field := range r.fields {
		r.tuple[i] = field.read(*sample)
	}
	return r.EncodeKey(&r.tuple)
}

// EncodeKey is Dimension.EncodeKey of the reader's dimension.
func (r *KeyReader) EncodeKey(tuple *Tuple) Key {
	if r.dimension.IsPair() {
		return Key{Group: uint32(tuple[0].Low), Value: tuple[1].Low}
	}
	if key, isPacked := packTuple(r.fields, tuple); isPacked {
		return key
	}
	if r.digests == nil {
		r.digests = new([digestCacheLength]cachedDigest)
	}
	var hash uint64
	for i := range r.fields {
		hash = (hash ^ tuple[i].High + tuple[i].Low) * 0x9e3779b97f4a7c15
	}
	cached := &r.digests[hash>>(64-digestCacheBits)]
	if cached.tuple != *tuple {
		*cached = cachedDigest{*tuple, computeDigestKey(*tuple)}
	}
	return cached.key
}

// LastTuple returns the tuple of the last key, if that is a digest.
func (r *KeyReader) LastTuple() Tuple { return r.tuple }
