/* Lists of integers. A part of scan.c. */

#define LARGEST "4294967295"
#define MOST_DIGITS 10

static Py_ssize_t commas(const Byte *in, const Byte *end) {
    Py_ssize_t count = 0;
    for (; end - in >= 128; in += 128) {
        Byte some = 0; /* So narrow that the compiler counts 16 at a time. */
        for (int i = 0; i < 128; i++) some += in[i] == ',';
        count += some;
    }
    while (in < end) count += *in++ == ',';
    return count;
}

/* Returns where the digits end. A comma must come before `end`. Up to seven take no branch for each. */
static inline const Byte *read_digits(const Byte *in, const Byte *end, uint64_t *number) {
    if (end - in >= 8) {
        uint64_t digits;
        copy(&digits, in, 8);
        digits ^= 0x3030303030303030;
        uint64_t others = ((digits + 0x7676767676767676) | digits) & 0x8080808080808080;
        unsigned count = others ? (unsigned)__builtin_ctzll(others) / 8 : 0;
        if (count) {
            uint64_t twos = (digits << (64 - 8 * count)) * 2561 >> 8 & 0x00FF00FF00FF00FF;
            *number = (twos * 6553601 >> 16 & 0x0000FFFF0000FFFF) * 42949672960001 >> 32;
            return in + count;
        }
    }
    for (*number = 0; *in >= '0' && *in <= '9'; in++) *number = *number * 10 + (*in - '0');
    return in;
}

static PyObject *packed(PyObject *module, PyObject *arguments) {
    const Byte *text;
    Py_ssize_t size, at;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#n", &text, &size, &at)) return NULL;
    if (at < 0 || at > size) return refuse("an argument is out of range");
    if (at < size && text[size - 1] != ',') return refuse("the last comma is missing");
    Py_ssize_t count = commas(text + at, text + size);
    PyObject *result = PyBytes_FromStringAndSize(NULL, 4 * count);
    if (!result) return NULL;
    Byte *out = (Byte *)PyBytes_AsString(result);
    for (const Byte *in = text + at; count--; in++) {
        const Byte *first = in;
        uint64_t number;
        in = read_digits(in, text + size, &number);
        if (*in != ',' || in == first || in - first > 10 || (*first == '0' && in - first > 1) || number >> 32) {
            Py_DecRef(result);
            return refuse("it is not an integer from 0 to 2^32 - 1");
        }
        copy(out, &number, 4);
        out += 4;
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
