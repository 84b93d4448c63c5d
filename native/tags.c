/* Knowing bytes again without keeping them, and copying them with gaps. It is part of scan.c.
 *
 * A block's tag is NH, the hash of UMAC (RFC 4418), four times over with the key shifted. Whoever knows neither
 * the key nor any tag has one chance in 2^128 that two blocks of one length get the same. */

#define TAGGED 8192
#define TAG 32
#define PASSES 4

typedef uint32_t Words __attribute__((vector_size(32)));
typedef uint64_t Pairs __attribute__((vector_size(32)));

static inline __attribute__((always_inline)) void absorb(Pairs *sums, const Byte *in, const Byte *key) {
    for (int pass = 0; pass < PASSES; pass++) {
        Words words, added;
        copy(&words, in, 32), copy(&added, key + 32 * pass, 32);
        Pairs pairs = (Pairs)(words + added);
        sums[pass] += (pairs & 0xFFFFFFFF) * (pairs >> 32);
    }
}

static inline __attribute__((always_inline)) void tag_all(const Byte *in, const Byte *end, const Byte *key,
                                                          Byte *out) {
    for (; in < end; out += TAG) {
        Py_ssize_t size = end - in < TAGGED ? end - in : TAGGED, at = 0;
        Pairs sums[PASSES] = {{0}};
        for (; at + 32 <= size; at += 32) absorb(sums, in + at, key + at);
        if (at < size) {
            Byte last[32] = {0};
            copy(last, in + at, (size_t)(size - at));
            absorb(sums, last, key + at);
        }
        for (int pass = 0; pass < PASSES; pass++) {
            uint64_t sum = sums[pass][0] + sums[pass][1] + sums[pass][2] + sums[pass][3];
            copy(out + 8 * pass, &sum, 8);
        }
        in += size;
    }
}

#ifdef __x86_64__
__attribute__((target("avx2"))) static void tag_widely(const Byte *in, const Byte *end, const Byte *key, Byte *out) {
    tag_all(in, end, key, out);
}
#endif

static PyObject *tags(PyObject *module, PyObject *arguments) {
    const Byte *text, *key;
    Py_ssize_t size, start, end, key_size;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#nny#", &text, &size, &start, &end, &key, &key_size)) return NULL;
    if (start < 0 || start > end || end > size || key_size != TAGGED + 32 * (PASSES - 1))
        return refuse("an argument is out of range");
    PyObject *result = PyBytes_FromStringAndSize(NULL, (end - start + TAGGED - 1) / TAGGED * TAG);
    if (!result) return NULL;
    Byte *out = (Byte *)PyBytes_AsString(result);
#ifdef __x86_64__
    if (lookup_width()) return tag_widely(text + start, text + end, key, out), result;
#endif
    return tag_all(text + start, text + end, key, out), result;
}

static PyObject *spliced(PyObject *module, PyObject *arguments) {
    const Byte *head, *text, *gaps, *tail;
    Py_ssize_t head_size, size, start, end, gaps_size, width, tail_size;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#y#nny#ny#", &head, &head_size, &text, &size, &start, &end, &gaps,
                                 &gaps_size, &width, &tail, &tail_size))
        return NULL;
    int sound = start >= 0 && start <= end && end <= size && gaps_size % 4 == 0 && width >= 0;
    uint32_t gap;
    for (Py_ssize_t at = 0, from = 0; sound && at < gaps_size; at += 4) {
        copy(&gap, gaps + at, 4);
        if ((sound = gap >= from && width <= end - start - gap)) from = gap + width;
    }
    if (!sound) return refuse("an argument is out of range");
    PyObject *result = PyBytes_FromStringAndSize(NULL, head_size + end - start - gaps_size / 4 * width + tail_size);
    if (!result) return NULL;
    Byte *out = (Byte *)PyBytes_AsString(result);
    copy(out, head, (size_t)head_size), out += head_size;
    Py_ssize_t from = start;
    for (Py_ssize_t at = 0; at < gaps_size; at += 4) {
        copy(&gap, gaps + at, 4);
        copy(out, text + from, (size_t)(start + gap - from)), out += start + gap - from;
        from = start + gap + width;
    }
    copy(out, text + from, (size_t)(end - from));
    copy(out + (end - from), tail, (size_t)tail_size);
    return result;
}
