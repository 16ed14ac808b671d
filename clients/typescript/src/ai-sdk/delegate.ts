/** Wraps an application's object. A copy would lose its methods, getters and hidden properties, such as `needsApproval`. */

const originals = new WeakMap<object, object>();

/** An object that is like the original in all but these properties. */
export function delegate<Original extends object>(original: Original, own: Partial<Original>): Original {
  const ownerOf = (key: PropertyKey) => (Object.hasOwn(own, key) ? own : original);
  function get(key: PropertyKey): unknown {
    const value: unknown = Reflect.get(ownerOf(key), key);
    // A schema may be a function, and is no method.
    if (typeof value !== "function" || String(key).endsWith("Schema")) return value;
    // A method's private fields are only on the original.
    return new Proxy(value, {
      apply: (method, self, values) => Reflect.apply(method, self === wrapper ? original : self, values),
    });
  }
  // The target is not the original, since a proxy may not differ from a frozen target.
  const wrapper = new Proxy({} as Original, {
    get: (_, key) => get(key),
    set: (_, key, value) => Reflect.set(ownerOf(key), key, value),
    has: (_, key) => key in ownerOf(key),
    getPrototypeOf: () => Reflect.getPrototypeOf(original),
    ownKeys: () => [...new Set([...Reflect.ownKeys(original), ...Reflect.ownKeys(own)])],
    getOwnPropertyDescriptor(_, key) {
      const found = Reflect.getOwnPropertyDescriptor(ownerOf(key), key);
      return found && { configurable: true, enumerable: found.enumerable === true, get: () => get(key) };
    },
  });
  originals.set(wrapper, original);
  return wrapper;
}

export function originalOf<Original extends object>(wrapper: Original): Original {
  return (originals.get(wrapper) ?? wrapper) as Original;
}
