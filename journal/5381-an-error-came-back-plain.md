# 5381. An AI SDK tool's error came back as a plain Error

**Found by** an independent test ([4741](4741-the-ai-sdk-s-fixes-had-faults-of-their-own.md)). After an approval, hooks got only an error's name and message.

**Fix.** It keeps its built-in class, its `code`, and its own numbers and flags, such as `statusCode`. Other fields are not stored, since a client's error often has the request with its keys.

**Test.** "hooks get an error's built-in class, code and numbers after an approval".

## An application's own class stays open

No replay can make an instance of it. JavaScript has no way from a class's name to the class, and a new server has seen no instance, since the tool does not run. Even with the prototype, nothing but the constructor can give an object its private fields.

| Way around it | Why it was not built |
|---|---|
| Remember the prototypes that this process has seen | A hook would then judge by the server that it runs on, and a method would fail at a private field. |
| Run the tool again | That repeats its effect. |
| Store what `prepareStep` returns, and skip it in a replay | After a takeover it is still asked about new steps, with the earlier results. |
| Fail every such turn that has a hook | Most hooks never look at the class, and those programs work. |
