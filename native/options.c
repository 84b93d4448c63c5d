/* A socket's options, by its descriptor. It is part of scan.c. */

#ifndef Py_PYTHON_H
extern PyObject *PyExc_OSError;
#endif
PyObject *PyErr_SetFromErrno(PyObject *);
int getsockopt(int, int, int, void *, unsigned *);
int setsockopt(int, int, int, const void *, unsigned);

static PyObject *socket_option(PyObject *module, PyObject *arguments) {
    int descriptor, level, name;
    if (!_PyArg_ParseTuple_SizeT(arguments, "iii", &descriptor, &level, &name)) return NULL;
    char value[256] = {0};
    unsigned size = sizeof value;
    if (getsockopt(descriptor, level, name, value, &size)) return PyErr_SetFromErrno(PyExc_OSError);
    return PyBytes_FromStringAndSize(value, sizeof value);
}

static PyObject *set_socket_option(PyObject *module, PyObject *arguments) {
    int descriptor, level, name, value;
    if (!_PyArg_ParseTuple_SizeT(arguments, "iiii", &descriptor, &level, &name, &value)) return NULL;
    if (setsockopt(descriptor, level, name, &value, sizeof value)) return PyErr_SetFromErrno(PyExc_OSError);
    return _Py_BuildValue_SizeT("");
}
