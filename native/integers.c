/* Lists of integers. A part of scan.c. */

#define LARGEST "4294967295"
#define MOST_DIGITS 10

static PyObject *packed(PyObject *module, PyObject *arguments) {
    const Byte *text;
    Py_ssize_t size, at, count = 0;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#n", &text, &size, &at)) return NULL;
    if (at < 0 || at > size) return refuse("an argument is out of range");
    if (at < size && text[size - 1] != ',') return refuse("the last comma is missing");
    for (Py_ssize_t i = at; i < size; i++) count += text[i] == ',';
    PyObject *result = PyBytes_FromStringAndSize(NULL, 4 * count);
    if (!result) return NULL;
    Byte *out = (Byte *)PyBytes_AsString(result);
    for (const Byte *in = text + at; count--; in++) {
        const Byte *first = in;
        uint64_t number = 0;
        while (*in >= '0' && *in <= '9') number = number * 10 + (*in++ - '0'); /* The last comma stops it. */
        if (*in != ',' || in == first || in - first > 10 || (*first == '0' && in - first > 1) || number >> 32) {
            Py_DecRef(result);
            return refuse("it is not an integer from 0 to 2^32 - 1");
        }
        for (int shift = 0; shift < 32; shift += 8) *out++ = (Byte)(number >> shift);
    }
    return result;
}

/* The 8 digits of a number under 10^8, each in a byte. The first is in the lowest. */
static inline uint64_t eight_digits(uint32_t number) {
    uint64_t fours = number / 10000 | (uint64_t)(number % 10000) << 32;
    uint64_t hundreds = fours * 10486 >> 20 & 0x0000007F0000007F;
    uint64_t twos = hundreds | (fours - hundreds * 100) << 16;
    uint64_t tens = twos * 103 >> 10 & 0x000F000F000F000F;
    return tens | (twos - tens * 10) << 8;
}

static PyObject *spelled(PyObject *module, PyObject *arguments) {
    const Byte *in;
    Py_ssize_t size;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#", &in, &size)) return NULL;
    if (size % 4) return refuse("the last integer is cut short");
    char *text = PyMem_Malloc((size_t)size / 4 * (MOST_DIGITS + 1)), *out = text;
    if (!text) return PyErr_NoMemory();
    for (const Byte *end = in + size; in < end; in += 4) {
        uint32_t number;
        copy(&number, in, 4);
        uint64_t kept = UINT64_C(1) << 56; /* A bit of the first digit that is written even if it is 0. */
        if (number >= 100000000) {
            if (number >= 1000000000) *out++ = (char)('0' + number / 1000000000);
            *out++ = (char)('0' + number / 100000000 % 10);
            number %= 100000000, kept = 1;
        }
        uint64_t digits = eight_digits(number);
        unsigned zeros = (unsigned)__builtin_ctzll(digits | kept) / 8;
        digits = (digits | 0x3030303030303030) >> 8 * zeros;
        copy(out, &digits, 8);
        out += 8 - zeros;
        *out++ = ',';
    }
    PyObject *result = PyBytes_FromStringAndSize(text, out - text);
    PyMem_Free(text);
    return result;
}

/* Copies the digits at `in`, and perhaps what follows them. Returns their count, or 16 if there are more. */
static inline int copy_digits(Byte *out, const Byte *in, const Byte *end) {
    int count = 0;
    if (end - in < 16) {
        for (; count < end - in && (unsigned)in[count] - '0' < 10; count++) out[count] = in[count];
        return count;
    }
    Lanes bytes;
    copy(&bytes, in, 16);
    copy(out, &bytes, 16);
    return __builtin_ctzll(~bits_of((Lanes)((bytes >= '0') & (bytes <= '9'))));
}

static PyObject *integers(PyObject *module, PyObject *arguments) {
    const Byte *text;
    Py_ssize_t size, at;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#n", &text, &size, &at)) return NULL;
    if (at < 0 || at > size) return refuse("an argument is out of range");
    Byte *kept = PyMem_Malloc((size_t)(size - at)), *out = kept; /* It never gets further than `in`. */
    if (!kept) return PyErr_NoMemory();
    const Byte *in = text + at, *end = text + size;
    Byte after = ',';
    while (after == ',') {
        int count = copy_digits(out, in = skip_space(in, end), end);
        if (!count || count > MOST_DIGITS || (*in == '0' && count > 1)) break;
        if (count == MOST_DIGITS && __builtin_memcmp(in, LARGEST, MOST_DIGITS) > 0) break;
        if ((in = skip_space(in + count, end)) == end) break;
        after = *in++;
        out += count;
        *out++ = ',';
    }
    PyObject *result = after == ']' ? _Py_BuildValue_SizeT("y#n", kept, (Py_ssize_t)(out - kept), (Py_ssize_t)(in - text))
                                    : refuse("it is not a list of integers from 0 to 2^32 - 1");
    PyMem_Free(kept);
    return result;
}
