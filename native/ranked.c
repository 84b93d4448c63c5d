/* Lists of numbered scores, out of JSON that is spelled in one exact way. A part of scan.c. */

#define MOST_RANKED 1024
#define MOST_POWER 60

typedef struct {
    const Byte *text;
    Py_ssize_t size;
} Literal;

/* Here and below, NULL stands for a failure, and is passed on. */
static inline const Byte *after_literal(const Byte *in, const Byte *end, Literal literal) {
    if (!in || end - in < literal.size) return NULL;
    return __builtin_memcmp(in, literal.text, (size_t)literal.size) ? NULL : in + literal.size;
}

static inline int is_digit(const Byte *in, const Byte *end) { return in < end && (unsigned)*in - '0' < 10; }

/* Appends one or more digits to `number`, which stays under 10^18. */
static inline const Byte *after_digits(const Byte *in, const Byte *end, uint64_t *number) {
    if (!in || !is_digit(in, end)) return NULL;
    for (; is_digit(in, end); in++) {
        if (*number >= UINT64_C(100000000000000000)) return NULL;
        *number = *number * 10 + (*in - '0');
    }
    return in;
}

static inline const Byte *after_whole(const Byte *in, const Byte *end, uint64_t *number) {
    *number = 0;
    const Byte *after = after_digits(in, end, number);
    return after && (*in != '0' || after == in + 1) ? after : NULL;
}

static const Byte *after_score(const Byte *in, const Byte *end, const double *powers, float *score) {
    if (!in) return NULL;
    int negative = in < end && *in == '-';
    uint64_t digits, power = 0;
    in = after_whole(in + negative, end, &digits);
    const Byte *point = in;
    if (in && in < end && *in == '.') in = after_digits(++point, end, &digits);
    if (!in) return NULL;
    uint64_t places = (uint64_t)(in - point);
    if (end - in > 1 && in[0] == 'e' && in[1] == '-') in = after_digits(in + 2, end, &power);
    if (!in || places + power > MOST_POWER) return NULL;
    double size = (double)digits / powers[places + power];
    *score = (float)(negative ? -size : size);
    return in;
}

static const Byte *after_members(const Byte *in, const Byte *end, const Literal *keys, const double *powers, uint32_t *id, float *score) {
    uint64_t number, ignored;
    in = after_whole(after_literal(in, end, keys[0]), end, &number);
    *id = (uint32_t)number;
    in = after_score(after_literal(number >> 32 ? NULL : in, end, keys[1]), end, powers, score);
    return after_whole(after_literal(in, end, keys[2]), end, &ignored);
}

static inline const Byte *after_byte(const Byte *in, const Byte *end, Byte wanted) {
    return in && in < end && *in == wanted ? in + 1 : NULL;
}

static PyObject *ranked(PyObject *module, PyObject *arguments) {
    const Byte *text;
    Py_ssize_t size, at, most;
    Literal keys[4];
    double floor, powers[MOST_POWER + 1] = {1};
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#n(y#y#y#y#)nd", &text, &size, &at, &keys[0].text, &keys[0].size, &keys[1].text,
                                 &keys[1].size, &keys[2].text, &keys[2].size, &keys[3].text, &keys[3].size, &most, &floor))
        return NULL;
    if (at < 0 || at > size || most < 1) return refuse("an argument is out of range");
    for (int each = 1; each <= MOST_POWER; each++) powers[each] = 10 * powers[each - 1];
    /* An object has three digits and a brace at least, and what is kept of the text is no longer than it was. */
    size_t room = (size_t)(size - at) / (size_t)(4 + keys[0].size + keys[1].size + keys[2].size) + 1;
    uint32_t *counts = PyMem_Malloc(12 * room + (size_t)(size - at)), *ids = counts + room;
    if (!counts) return PyErr_NoMemory();
    float *scores = (float *)(ids + room);
    Byte *shortened = (Byte *)(scores + room), *out = shortened;
    const Byte *in = text + at, *end = text + size;
    Py_ssize_t rows = 0, listed = 0;
    for (const Byte *row = in; row; row = after_byte(in, end, ',')) {
        uint32_t id;
        float score = 0;
        Py_ssize_t count = 0;
        const Byte *first_ends = NULL, *next = after_literal(after_members(row, end, keys, powers, &id, &score), end, keys[3]);
        for (in = NULL; next; next = after_byte(in, end, ',')) {
            in = count < MOST_RANKED ? after_byte(after_members(next, end, keys, powers, &id, &score), end, '}') : NULL;
            first_ends = first_ends ? first_ends : in;
            if (!in || !(score > floor)) continue;
            Py_ssize_t to = listed + count++;
            for (; to > listed && scores[to - 1] < score; to--) scores[to] = scores[to - 1], ids[to] = ids[to - 1];
            scores[to] = score, ids[to] = id;
        }
        if (!(in = count ? after_byte(after_byte(in, end, ']'), end, '}') : NULL)) break;
        listed += counts[rows++] = (uint32_t)(count < most ? count : most);
        if (out > shortened) *out++ = ',';
        copy(out, row, (size_t)(first_ends - row));
        out += first_ends - row;
        *out++ = ']', *out++ = '}';
    }
    in = after_byte(in, end, ']');
    PyObject *result = in ? _Py_BuildValue_SizeT("y#y#y#y#n", counts, 4 * rows, ids, 4 * listed, scores, 4 * listed, shortened,
                                                 (Py_ssize_t)(out - shortened), (Py_ssize_t)(in - text))
                          : refuse("it is not a list of objects in that spelling");
    PyMem_Free(counts);
    return result;
}
